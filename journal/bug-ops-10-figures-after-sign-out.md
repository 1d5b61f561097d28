# The operations page kept its figures after a sign-out

- **Found by** an independent test (model-run). After a sign-out, a token with a character outside Latin-1 showed the dashboard with the previous figures.
- **Cause.** The sign-out only hid them. The browser refuses such a header, and any error but a refused token shows the last figures as out of date.
- **Fix.** A sign-out removes them, and a cluster reply that arrives after it is dropped. A review (model-run) then still got an empty dashboard, so the form also refuses such a token.
- **Test.** `OperationsPageTest.removesTheFiguresAtSignOut` failed without the fix.
