# A semicolon ended a query parameter

- **Found by** an independent test (model-run). `dns_records?content=v%3DDMARC1;` returned the record `v=DMARC1`, and not `v=DMARC1;`.
- **Cause.** By default Vert.x takes a semicolon for a separator.
- **Fix.** The API's server turns that off. A client that separates parameters with semicolons must use `&`.
- **Test.** `CloudflareRecordsTest.keepsASemicolonInAFilterValue` failed without the fix.
