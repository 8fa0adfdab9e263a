# A new VM inherited the NVRAM of a departed namesake

**Found by** a model-run reading of the libvirt driver. A guest's `NAME_VARS.fd` stayed at its source, and libvirt gives a file of that name to
any new domain, with another tenant's keys and boot entries.

**Cause.** The source could not prove that the destination's was another file, so it left its own.

**Fix.** The destination's answer now identifies its NVRAM, if that is on local storage. If the source's is local too and another, the source renames
it once the definition is gone, unless a domain names it or a process has locked it (`LeftNvram`). A destination does the same for a guest that turns back
after its NVRAM was written. It is renamed and not deleted, since it may be the last copy if the other host is lost.

**Test.** `LibvirtDriverIT.aLocalNvramIsStoredBeforeTheConfirmationAndLeftToNoNamesake`.

**Cost.** The renamed files stay until somebody deletes them. The file keeps its name if the destination's agent is of an earlier release.
