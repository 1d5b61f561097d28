# An empty filter listed everything

- **Found by** an independent test (model-run). See [the command line's half](bug-api-2-empty-argument.md).
- **Cause.** `ApiRequest.getQueryParameter` took an empty value for an absent one.
- **Fix.** It answers 400. Cursors, numbers and sort options may still be empty. `name=contains:` and a `proxied` that is no boolean also matched everything, and get 400.
- **Test.** In `CloudflareRecordsTest`, seen failing without the fix: `refusesAnEmptyFilter`.
