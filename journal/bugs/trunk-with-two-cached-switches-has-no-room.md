# A trunk over two caching switches had no room

**Found by** a model-run test of the links. Ports that refreshed 0.6 s apart showed tenants at 9.8 Gbps, where they took
4.

**Cause.** The ports were added up before their period was found, so one port's 3 s were divided by 0.6 s.

**Fix.** Each series has its own `CounterHistory`, and `LinkPorts` adds up the rates, for exporters and Prometheus
alike. A port that is down or carries only keep-alives is left out, so that it does not set the link's pace.

**Test.** `CountersTest.portsThatAreRefreshedAtDifferentTimesAreEachReadOverTheirOwnPeriod` and
`aPortOnStandbyDoesNotHoldUpItsLink`.

**Cost.** A port that is up and never counts anything makes a starting scheduler wait 15 s for its link's room. A
trunk's migration count is used only if it has the ports' labels; otherwise the agents' counts are.
