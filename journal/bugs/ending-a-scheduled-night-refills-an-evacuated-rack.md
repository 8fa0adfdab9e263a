# Ending a scheduled night let a drain refill an evacuated rack

**Found by** a model-run test of the operator's tools. With a night scheduled beside open drains, `drain --end evacuation` let guests into a rack that had been called safe.

Another test found the same with `cancel --all`. [That file](cancelled-scheduled-night-opens-a-safe-rack.md) has the cause, the fix and the test.
