# A preview ignored a changed traffic.csv once flow samples had come

**Found by** a model-run reading of `Preview`. With one sampled flow anywhere, `plan --cluster` and the check before
`evacuate` went by the last survey's traffic data. Chatter newly listed between VMs that no switch samples was left out
of the verdict, though the night then obeyed it.

**Cause.** The API gave only the leader's blend of its samples and its own files, and the preview put that in place of
the new files' traffic.

**Fix.** The API also gives the samples with their weights, and a preview makes the same blend with its own files.

**Test.** `CommandRoutesIT.aPreviewWeighsTheTrafficOfItsOwnFilesAgainstTheSamples`.

**Cost.** `GET /v1/traffic` gains `samples`, which about doubles its size.
