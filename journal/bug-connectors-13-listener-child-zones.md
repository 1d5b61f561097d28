# The RFC 2136 listener denied a parent zone's records

Found by an independent test (model-run). The listener asked only the account's zone with the longest name, so a child zone hid its DS records, and a
pending child hid names that the edge serves from the parent.

After a denial, it now asks the next enclosing zone in those two cases. Preferring active zones would have hidden a client's updates of
its pending zone instead. If both zones have the RRset, the closest one answers, as before. Test: `DnsUpdateTest.childZonesHideNoRecordThatTheParentServes`.
