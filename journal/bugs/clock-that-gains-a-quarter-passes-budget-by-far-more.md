# A clock that gained a quarter took a link 13 to 16% past its budget

**Found by** a model-run test of the links.

[A source's fast clock](fast-agent-clock-passes-budget.md) tells of it under "The onset", and [two clocks](../two-clocks.md) has the design.
