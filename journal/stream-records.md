# Typed records in a stream

## The problem

A stream was the hypervisor's own bytes, with compressed spans marked by a flag in each frame. So the transport knew of
compression, both ends kept sets of ranges, and there was no place for a third thing. Disk extents and their flush, and
page references with a request for the page, will need one, and so will their answers.

## The choice

| question | chosen | the other way, and why not |
| --- | --- | --- |
| where the type goes | in the ordered stream, as a header of four bytes on each record | In each frame: frames are cut by the lease and repeated, so every kind would need the range sets that compression had. |
| raw memory | one record for each read, written as it arrives | Waiting for a whole record would put its length into the pause. |
| the end | a record, without which nothing is confirmed | The hypervisor's word alone says nothing of a disk that follows memory. The last bytes already waited for the source's end of file. |
| replies | the same header | A reply that must arrive is repeated on every connection, as the confirmation is. A request for a page should state all that is missing. |
| a frame's offset | its low 40 bits, read as the nearest to where the stream is | A longer header would change what the planner charges. A limit of 64 TiB and frames of 64 KiB became no limit and 8 MiB. |
| an older agent | each listing names its format, and a pair that differs does not fit | A second data path. Failing the attempt would blame a sound host. |

The destination acknowledges raw memory that waits in order, and any other record only once it is written. So it reads
the headers of raw records as they arrive, and stops at the first of another kind. That is all that `Reassembly` knows of
records.

The destination takes frames of any length, and one reply may answer 65,535 of them. So a source with larger frames,
or a destination that answers more rarely, needs no new format.
