# The second of two commands in one body was dropped

**Found by** a model-run test of the API. Two JSON lines got 200, and only the first was logged.

**Cause.** Protobuf's JSON reader stops after one value. It also keeps only the last of a repeated key.

**Fix.** `JsonCommand` refuses both.

**Test.** `ApiIT.aCommandIsTakenWholeOrNotAtAll`.

**Cost.** One more pass over the text.
