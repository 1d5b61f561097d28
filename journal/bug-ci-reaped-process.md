# A stopped node was reported as still running

CI failed once with `still running after SIGKILL`, in a test that took 6 s although that wait lasts 30 s. So `NodeProcess.isRunning` had returned false and then
true. It excluded only state Z of `/proc/PID/stat`, and a zombie is in state X while it is reaped. Both now count as ended. The cause is inferred from the
timing. A process cannot be held in that state, so `NodeProcessTest` tests the parser of that file.
