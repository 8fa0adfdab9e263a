# A guest arrived with a corrupt disk if the agent misread its overlay's header

**Found by** a model-run comparison of the code with libvirt's source. Three guests read wrong bytes wherever their data came from the base.

**Cause.** The agent called a base of no stated format raw unless it was qcow2, where libvirt probes for others too. It also kept only the path of a `json:` name, and so dropped a range.

**Fix.** `ImageFormats` probes such a base by the marks that libvirt knows, and [the table](../proved-kinds.md) then refuses all but raw and qcow2. A `json:` name with any option beside its driver and path is a trait, which only a running guest's flattened copy survives. The destination also refuses to rewrite such a name.

**Cost.** These guests stay, and the survey says how to merge or convert their images.

**Test.** `BackingFilesTest` and `Qcow2HeaderIT.aRangeOfItsBaseIsNotReplacedByTheWholeFile`.
