# The API's description called a map a list of strings

**Found by** a model-run test of the operator's tools. A client that validates could not read `/v1/traffic`.

**Cause.** `Schemas.of` took every generic type for a list of its first argument.

**Fix.** A map is an object of its values.

**Test.** `SchemasTest`.
