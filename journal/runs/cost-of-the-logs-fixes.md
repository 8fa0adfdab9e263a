# What the log's fixes after de4e641b cost

The mark is now renamed into place at each flush, and each append carries the last cold start. `bench/log 3 1` ran three times on each commit in turn, on 32 idle cores.

| ms | de4e641b | abb7adee |
| --- | --- | --- |
| commit of 200 bytes, median | 2.2, 1.9, 1.6 | 2.1, 1.7, 2.2 |
| its p99 | 9.0, 7.8, 7.0 | 9.0, 8.1, 8.3 |
| its worst | 22.4, 19.0, 19.3 | 16.2, 20.6, 43.0 |
| commit of 30 MiB, median | 468, 341, 349 | 374, 353, 386 |
| a killed leader, to the next commit | 555, 540, 591 | 529, 526, 536 |
| a frozen leader, likewise | 1,068, 1,011, 1,063 | 1,072, 977, 1,079 |
| a follower killed in an install, to its catching up | 2,632, 2,499, 2,970 | 3,122, 2,828, 2,944 |

The ranges overlap in every row but the killed leader's, where the new code was no slower.
