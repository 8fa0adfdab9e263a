# `survey --write-site` turned compression on for every guest

**Found by** a model-run test of the manual. The written `site.yaml` had `compression: true`, so every cluster that was set up by the
install page leaked through the sizes of its streams.

**Cause.** `Limits.usual` had compression on, for generated halls. The import turned it off again, and the survey did not.

**Fix.** `Limits.usual` has it off, and only the generator of made-up halls asks for it. The changelog tells those whose site was
written before.

**Test.** `FoundSiteTest.aWrittenSiteLeavesCompressionOff`.
