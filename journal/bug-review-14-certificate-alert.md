# Replacing a token silenced the alert for the brokers' certificates

A lead of a review (model-run). `deploy generate` renews all certificates, and the procedure restarts only the nodes that export the metric. Brokers kept their old certificates without an alert.

Nodes that use Kafka now read each bootstrap broker's certificate in a handshake that they then abort, and export the earliest expiry. The failover agent has no port at which its certificate could be
read, so the alert's instructions restart the brokers last. Renewing only near the expiry would have moved the gap to the weeks in which it matters.

`DeploymentTest.exportsTheExpiryOfTheCertificateThatTheBrokerPresents` failed when nodes did not watch the brokers. Each node adds one failed handshake to a broker's log every 10 minutes.
Nothing renews the authorities, which last ten years.
