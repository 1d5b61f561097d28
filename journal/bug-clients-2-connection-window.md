# Waiting imports blocked their HTTP/2 connection

Found by an independent test (model-run). Of 8 imports on one connection, none progressed for 20 s, and then 6 got 429.

**Cause.** Four imports that waited for a slot left 4 MiB unread, which was the connection's whole window.

**Fix.** Each import enlarges the window by twice its [reserved buffer](bug-clients-6-waiting-imports-memory.md) until it ends. It is twice because Netty refills a window only after half of it has been read.

**Test.** `ClientMemoryTest.limitsPausedUploadsAndKeepsTheirConnectionUsable`. In the original case all 8 now get 200, within 5.4 s.
