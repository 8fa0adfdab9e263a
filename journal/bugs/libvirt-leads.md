# Leads on the libvirt driver

A model-run review named these without showing them.

| lead | outcome |
| --- | --- |
| `destroy` goes by name | True, and [fixed](namesake-at-destination-is-destroyed.md). |
| A leftover definition is installed over a later guest | No definition waits in a file any more. One that the first release left is stored only for a transient domain with its UUID. |
| A guest that panicked at the stop arrives running | The stream may end only if libvirt calls the guest paused for its migration, which is checked after the stop and again before the cookie. A panicked guest is crashed or gone. This was read, not run. |
| Migration parameters stay set after an abort | True, and [fixed](abort-leaves-settings-that-freeze-guest.md). |
| Busy workers hold up the watchdog | They do, and the agent [no longer depends on it](frozen-daemon-lets-qemu-abort.md). |
