# Two commands' ids collided if they differed only in half of a surrogate pair

**Found by** a model-run test of the API. **Cause.** Protobuf writes such a half as a question mark.

**Fix.** A JSON command with such a text anywhere is refused. **Test.** `aCommandIsTakenWholeOrNotAtAll`. **Cost.** One more pass over its texts.
