# A disk that refused writes stopped a node's answers

- **Found by** a review. With a file size limit in place of a quota, a relay stopped being ready.
- **Cause.** After any error other than ENOSPC the node closed its replica, and could not open it again.
- **Fix.** A serving replica stays open until a probe file can be written. Treating the error as a full disk is not enough, because RocksDB resumes by itself only after ENOSPC.
- **Test.** `EdgeTreeTest.keepsAnsweringWhileItsDiskRefusesWrites`.
