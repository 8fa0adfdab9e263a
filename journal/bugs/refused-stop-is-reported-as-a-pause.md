# A stop that the driver refused is reported as a pause

**Fixed. Found by** a model-run test of the drivers, once. A guest was refused before its `stop`, and its report gave `least_pause_s` 0.10.

**Cause.** A source times a pause from its order to stop, since the driver's answer may be lost with the attachment. It did so
twice, in its `Meter` and in `PauseTimes`, and took back neither when the driver refused before it had touched the guest.

**Fix.** Both drivers throw `StopRefusedException` for any failure before they send the stop, and the source then takes the pause back.
So it does for a stop that is dropped from the guest's queue because the attempt has ended. Any other failure still counts as a pause.

**Tests.** `SendingTest`, and `QemuHazardsIT` for a guest that has suspended itself.
