# A guest left its template on the store that was being emptied

**Fixed. Found by** a model-run test of belongings.

**How it showed.** The guest moved, but still used its template and its ISO on the old store. That store's rack could never become safe.

**Cause.** A destination took a file at its original path if that was in none of its own disk folders. That is meant for a kernel in `/boot`, but also held for a mounted store that the agent was not told of.

**Fix.** The original path is tried only for a file that is in no store at its source.

**Cost.** Such files are now copied.

**Tests.** `BelongingsIT.aFileOfAStoreIsCopiedThoughTheDestinationSeesTheOriginal`.
