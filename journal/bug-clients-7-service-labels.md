# A Cloudflare PATCH stacked the labels of an SRV owner

- **Found by** an independent test (model-run). `data: {service: _sip, proto: _udp}` renamed `_sip._tcp` to `_sip._udp._sip._tcp`.
- **Cause.** The whole current owner was taken as the base name.
- **Fix.** Without `data.name`, the new labels replace the owner's two leading underscore labels.
- **Test.** `CloudflareRecordsTest.replacesTheServiceLabelsOfAnOwner`, which failed without the fix.

The same test found three costs of other fixes, which stay:

- A repeated PUT with new `data` and the old `content` gets 400. It cannot be told from one with new `content` and the old `data`, which connectors-11 must refuse.
- An IPSECKEY record without a key gets 422, because BIND would refuse the zone's export.
- An import without `Content-Length` counts as 1 MiB. With a 512 MiB heap, 20 of 50 concurrent ones got 429.
