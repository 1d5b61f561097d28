# Forwarded writes got 503 after the sender's clock stepped back

- **Found by** an independent test (model-run), with a step of -60 s and an open channel. f822414 has it too.
- **Cause.** A forwarded write gets a deadline from the sender's clock. The owner refused it, and the sender repeated it with the same deadline. Only a new channel's probe noticed such a clock.
- **Fix.** The sender repeats the original request, whose timeout uses no wall clock. Its key still keeps the two copies from both taking effect.
- **Test.** `ForwardingTest.savesAWriteItselfAfterItsClockHasSteppedBack`, which failed without the fix.
- **Cost.** While the clock is wrong and the channel open, each such write makes a useless round trip.
