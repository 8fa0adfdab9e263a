# `exclude` or `cordon` with no flag did the undo

**Found by** a model-run test of the API. `{"exclude": {"vms": ["ledger"]}}` got 200, and the excluded VM was moved.

**Cause.** An absent proto3 boolean is false.

**Fix.** `JsonCommand` refuses such a body, for `allow_staging` too, and the OpenAPI description requires the flags. In
binary protobuf false has no other form, so that stays.

**Test.** `ApiIT.aCommandIsTakenWholeOrNotAtAll`.

**Cost.** A JSON client that undid by leaving the flag out must now send false.
