# `update_zone_settings` served an email address as a wrong mailbox

Found by an independent test (model-run). `dns.admin@shop.test` became `dns.admin\@shop.test.`

Only the HTTP API converted it. The function now does too; the migration and the test are those of
[builds-5](bug-builds-5-sql-defaults.md). The reproducer holds (one run).
