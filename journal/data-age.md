# The age of an edge node's data

Found by tests (model-run): a relay below a relay had lag 0 for 28 s after its only root stopped, and a true lag of 90 s was reported as 709 s.

**Age.** A lag counts only known records, and an idle log looks like a lost one. Each root asks Kafka for the log's end twice a second. That sample, a position and its age, travels down in heartbeats;
a node that has applied the position was current at that time. Appending a heartbeat record instead would write to every replica of an idle cluster.

The metric uses only monotonic clocks while a node runs. Site lists carry a wall-clock time instead, so that an unreachable node's age keeps growing without each relay restamping it; clock offsets show there.
Across a restart the time is a file's modification time.

**Lag.** `LagTracker` merged its two oldest samples, so every lag beyond 4,096 samples fell into one interval that began at the start of the process. It now merges neighbors that span at most 1/64 of their age.
In `LagTrackerTest`, every lag up to 20,000 s is within 2%.
