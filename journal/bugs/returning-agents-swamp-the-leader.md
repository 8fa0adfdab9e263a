# Thousands of returning agents swamped a region's leader

**Found by** `bench/ten-times --region`. Once the leader gave no answer for 120 s, and in three other runs pauses reached 1.1, 13.2 and 2.1 s.
At a13b9110, on 24 shared cores, 5,000 agents were not back after 600 s. Over 7,000 attempts were aborted meanwhile for agents that "do not answer".

**Cause.** All 18,000 connections shared one room of 2,048 events, and each message waited its turn for it, so a moving host's report was no sooner heard than
an idle one's. The aborts made the rounds slower: agents' messages had 2% of the loop's 2,567 samples. A lost connection kept its place among the open
ones until its thread had posted its backlog, so the returning agents were refused, some 4,000 times a second.

**Fix.** Each host has an `Inbox` with its own room, which the loop empties in one go. A report of a move takes its host's inbox past those of idle hosts, which
get at least a third of each turn. [The runs](../region-overload.md#a-host-has-its-own-inbox) have the figures and the cost.

**Tests.** `AgentLinesTest.aMovingHostPassesIdleOnesThatWaitForTheLoop`, and `DecisionLoopTest`.
