# A port that left a trunk blinded its link for five minutes

**Found by** a model-run test of the links. After a spare port got another description, a surge of tenants went unseen.

**Cause.** Only times at which every series of the last five minutes had a sample were used.

**Fix.** Each series is read by itself. One that has missed its scrapes while the others go on is left out, and the link
is unknown only if that port still has a speed.

**Test.** `PrometheusCountersTest.aSeriesThatHasEndedDoesNotHideTheOthers`.

**Cost.** None.
