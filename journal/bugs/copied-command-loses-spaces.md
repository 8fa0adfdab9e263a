# A command copied from the page lost spaces

**Found by** a model-run test of the web page. `SQL  Server` became `SQL Server`, and the command was refused.

**Cause.** The browser collapsed the spaces. It also copies a no-break space as a plain one.

**Fix.** Commands and cells keep their spaces, and a suggested command spells a no-break space as `$'\302\240'`.

**Test.** `PageIT.aRackListsTheVmThatCameBackToItAndNamesKeepTheirSpaces`.

**Cost.** Such a command needs a shell with `$'...'`, as bash and zsh are.
