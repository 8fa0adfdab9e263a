# A new VM inherited the NVRAM of a departed namesake

**Found by** a model-run reading of the libvirt driver. A guest's `NAME_VARS.fd` stayed at its source, and libvirt gives a file of that name to
any new domain, with another tenant's keys and boot entries.

**Cause.** The source could not prove that the destination's was another file, so it left its own.

**Fix.** The destination's answer now identifies its NVRAM, if that is on local storage. If the source's is local too and another, the source has libvirt
copy it to `FILE.left`, and put the template in its place (`NvramFiles`). It does so once the definition is gone, unless a domain names the file or a process has locked it.
To undefine the domain with its NVRAM would do nothing for a transient guest, and would delete what may be the last copy.

**Test.** `LibvirtDriverIT.aGuestLeavesItsVariablesToNoNamesake`.

**Cost.** One file for each departed guest stays until somebody deletes it, and libvirt logs two failed starts of `waves-nvram-helper`. The NVRAM stays as it was
if the definition names no template of its format, or the destination's agent is of an earlier release.
