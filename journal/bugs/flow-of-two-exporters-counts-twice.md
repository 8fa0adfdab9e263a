# `import flows` counted a connection once for each exporter that saw it

**Found by** reading: the manual admitted it.

**Cause.** Bytes were summed by pair of VMs alone.

**Fix.** They are summed by connection and exporter, and the exporter that saw most speaks for the connection. To take the most
by pair was rejected, since parallel paths share a pair's connections out. Records without ports or an exporter cannot tell the two cases apart, and are summed.

`import openstack` now also names what its lists cannot show: disabled computes, traits and SR-IOV ports.

**Test.** `ImportCommandTest.aConnectionThatTwoExportersSawCountsOnce`. **Cost.** Memory for each connection, where it was for each pair.
