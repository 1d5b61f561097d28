# Paging Cloudflare record lists

## Problem

The API pages by number and reports `total_count`. Each page read the whole zone: the bug report measured 184 s for 40,000 records, and a
zone above 50,000 records was refused.

## Options

| Option | Result |
| --- | --- |
| Counts stored by every write | Not built. It taxes the write path for one dialect, and no stored count serves an arbitrary filter |
| Remember where the last page ended | Not built. It helps only sequential clients, and a write makes the offset and the total wrong |
| **Match counts for each range of about 200 RRsets, in the API node's memory** | Chosen (`MatchIndex`). The `changes` rows since its version name the ranges to count again; a gap in the history tokens or an import discards it |
| For `order`: a window of 50,000 sorted keys, valid for one version | Built first. 16 ms a page at 1M records, but 3,500 ms beside writes, as every page scanned again |
| **The same window on a `MatchIndex`** that also counts the matches before it | Chosen (`SortedWindow`). 23 ms beside writes |

A zone of up to 500 RRsets, and a list by exact name, keep no state. A count without `order` takes a new snapshot every 500 ms and uses the
same mechanism to catch up, so it holds no old snapshot.

## Measurements

`scripts/bench-cloudflare-list.py`, `local up --small`, one client, 100 pages of 100 records, one run. The machine was shared (load average 12),
so the times are rough. The writer pauses 15 ms between requests. Each cell is the first page, then the median and the maximum of the others, in ms.

| List | 10,000 records | 1M records |
| --- | --- | --- |
| No filter, assigning ids | 233, 18, 37 | 1,112, 16, 24 |
| `type=TXT` (one match) | 35, 8, 12 | 945, 7, 12 |
| `comment.absent` | 120, 11, 18 | 3,751, 11, 21 |
| `order=name` | 79, 9, 91 | 3,865, 16, 21 |
| No filter, beside writes (state kept) | 10, 13, 25 | 9, 25, 42 |
| `order=name`, beside writes (state kept) | 70, 12, 32 | 171, 23, 31 |

An earlier run listed all 1,000,459 records with `per_page=5000` in 78 s, including the insertion of their ids; the ids were distinct and as many as `total_count`.

## What remains

- The first page of each filter on each API node is linear in the zone, because of `total_count`. With ids or a sort it is 3 to 4 times slower;
  the SHA-256 of each record's key is the likely cause, but it was not profiled.
- A jump to a late page of a sorted list takes one scan for each 50,000 records before it.
- No public description of `cursor` for this endpoint was found. It is an opaque offset, returned only to clients that send the parameter.
- Records without an id would move within a list ordered by `created_on` as it assigns their ids, so such a list gives them the zone's creation time.
