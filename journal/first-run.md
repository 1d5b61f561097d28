# Following the manual as a new user

The README and the user pages were followed from a clone and from the release archive, as an ordinary user with an empty home
directory. The tests had passed throughout, and had missed all of these.

| Finding | Why no test saw it | Fix |
| --- | --- | --- |
| A generated TLS cluster on `127.0.0.1` never elected a primary: Patroni connects to that address as `localhost` | The test's host was `localhost` | The certificate has both names |
| The service user could not unpack Patroni below `/opt` | Tests own their installation | It is unpacked into the user's cache |
| `curl -d @FILE` removes line breaks, so a leading comment would hide every record and the import would empty the zone | Tests send bytes unchanged | Refused. Refusing the form content type altogether would also break `--data-binary` |
| Unquoted `v=spf1 -all` became two strings, which clients join as `v=spf1-all` | It is valid zone file syntax | Refused in JSON and on the command line. Joining the words would differ silently from a zone file |
| `records set ZONE @ MX '10 mail'` pointed at the top-level domain `mail.` | The API's names are always absolute | The command resolves a target without a dot against the zone |
| `zones import` printed no warnings | Only the API's reply was checked | Printed |

Grafana was not available as a package. Instead, the dashboard was type-checked against `@grafana/schema` 11.6, and each of its
22 queries returned data from Prometheus 2.34, which scraped a local cluster.
