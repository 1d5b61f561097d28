# A stopped node was reported as still running

CI failed once with `still running after SIGKILL`, in a test that took 6 s although that wait lasts 30 s. So `NodeProcess.isRunning` had returned false and then
true. It excluded only state Z of `/proc/PID/stat`, and a zombie is in state X while it is reaped. Both now count as ended. The cause is inferred from the
timing. There is no test, because a process cannot be held in that state.
