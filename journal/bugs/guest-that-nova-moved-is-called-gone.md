# A guest that Nova had migrated was called gone for 20 s

**Found by** a model-run test of the OpenStack connector.

**Cause.** An agent lists its guests when the set of their names changes. An arriving domain joined that set while it was paused, so its resume waited for
the routine listing.

**Fix.** A domain joins the set once it has arrived, as one that is starting does.

**Test.** `LibvirtDriverIT.noticesAGuestThatArrivesOnlyOnceItRuns`.
