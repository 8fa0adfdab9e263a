# A TLS session outlived its certificate

**Found by** a model-run reading.

**How it showed.** It was not run on the earlier code.

**Cause.** Only a full handshake checked the dates.

**Fix.** The API checks them for each request, the Raft port for each call, and the agents' port for each connection.

**Test.** `ApiIT.aSessionEndsWithItsCertificate`.

**Cost.** A scheduler whose certificate ends is shut out at once, and not at its next connection.
