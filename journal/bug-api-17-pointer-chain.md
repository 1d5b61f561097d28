# Chains of compression pointers were too long

- **Found by** an independent test (model-run). dnspython rejected an answer with 24 nested MX targets.
- **Cause.** The encoder had no limit.
- **Fix.** A name has at most 8 pointers.
- **Test.** `NameCompressionTest`.
