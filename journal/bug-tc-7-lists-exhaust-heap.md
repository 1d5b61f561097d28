# tc-7, tc-8: lists ended an API node

Found by an independent test (model-run), with a heap of 512 MiB.

| | tc-7 | tc-8 |
| --- | --- | --- |
| Trigger | Two Cloudflare lists of the first page of 50,000 records with the largest comments and tags | One Cloudflare list of 900 NSEC records with full bitmaps |
| Cause | The attributes of the whole zone were read at once, and the limit counted only RDATA | The text was 80 times the RDATA, and the page was formatted before its reply was reserved |
| Fix | `RecordScan` filters 1,000 rows at a time, keeps no comment or tag, and reads those of the page again | Such a bitmap has the RFC 3597 form in every interface, and a page is formatted while it is serialized |
| Test in `CloudflareRecordsTest` | `filtersByTheCommentsOfManyRowsAndKeepsThoseOfOnePage`. It checks only the results. `keepsNoCommentOrTagOfTheRecordsThatAListScans` fails if the scan keeps them; no test counts the rows of a read | `listsALargeTypeBitmapInTheGenericForm`, which failed without the fix |
| Original case | Both lists get 200 | 200 in 3 s, with 16 MB |

A byte limit on attributes was rejected, because it would refuse zones that a larger heap lists today.
**Cost:** one query for each 1,000 ids and one for the page, and a large page is formatted twice. Not measured.

The same test got 500 for `1e400` in `data`, which has no decimal value. That is now a 400 (`storesOrRefusesEachMember`).
