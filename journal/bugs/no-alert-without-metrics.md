# A cluster that gave no metrics raised no alert

**Found by** a tester of 7143d708.

**How it showed.** Two of three nodes restarted and waited for the third. Prometheus had no alert.

**Cause.** Such a node cannot check a monitoring token, and every rule needed a node's metric.

**Fix.** A rule fires when no target of the job answers. It costs nothing.

**Test.** `MonitoringTest.aClusterThatGivesNoMetricsRaisesAnAlert`.
