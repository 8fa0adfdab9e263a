# A host lost its cordon with its name

Found by a model-run test of the command line. Files added a domain to the name, and VMs were sent there.

**Cause.** Cordons go by name.

**Fix.** A host that files add to a rack from which they drop a cordoned one comes cordoned, and the reply says so.

**Test.** `LaterFilesTest.aCordonedHostStaysSoUnderANewName`.

**Cost.** A true replacement needs one `cordon --undo`. It is a rule of log format 3.
