# Removing a line from the host list changed other nodes' ports

Found by an independent test (model-run). After a builder's line was deleted, the layout gave the running root of that host other ports, and restarted nodes reached no root.

Ports were counted up again at each `deploy generate`. A node now keeps those of the previous layout's node with its role and host, and an added node avoids all of them.

Two leads had the same cause, that a second run ignored the first. It now refuses to switch TLS on or off, and a host ignores the directory of a removed node whose name has gone to another host.

`GenerateCommandTest.keepsPortsWhenALineIsRemoved`, `refusesToSwitchTlsOnOrOff` and `selectsNoNodeWhoseNameHasGoneToAnotherHost` failed before the fix.

A review (model-run) broke the first version, which took one line at a time and any port from 8000 to 8999 for a default. It refused valid lists and ignored a deleted option. All lines are now matched first,
and the file `port-options` records which ports came from options. `followsChangedPortOptions` failed with the first version.
