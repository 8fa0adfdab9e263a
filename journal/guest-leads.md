# Suspicions about guests that led to no change

These come from model-run readings of the drivers. Those that showed have files in [bugs](bugs).

| suspicion | outcome |
| --- | --- |
| One copied disk turns libvirt's safety check off, so a second disk on storage that libvirt does not know as shared goes back to root under the landed guest. | Run once under system libvirt, and the owner stayed. A file system without extended attributes, in which libvirt counts a file's users, was not run. |
| A copy's `<source>` loses `seclabel` and `startupPolicy`. | True, by reading. The copy is a new file, which libvirt must label, and which exists. |
| A guest that was silent before its move gets only one second to answer. | True, by reading. It is then unchecked, and never failed or passed. |
| A final copy that overruns is drained whole, which passes the pause limit. | One run with a burst of 1.5 GiB held. To break that copy instead can cost the guest a disk. |
