# A port that outlives a server deleted in its move keeps an inactive binding

**Open.** Found by a review of `NovaTest`, which had stopped requiring that no binding is left.

**Cause.** Neutron refuses every call on the bindings of a port that has no server.

**Fix.** None was tried. The source's driver could delete the binding before Nova unbinds the port, but a deletion does not pass a source that is down.

**Test.** `NovaTest.aPortThatOutlivesItsServerKeepsNoBinding`, which is expected to fail.
