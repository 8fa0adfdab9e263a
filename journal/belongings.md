# Moving a guest's belongings

**Nothing here is built.** `checks/zoo` has six running kinds that stay behind because of a file or a record that is not one of their writable disks:
`isos`, `kernel`, `same-name`, `luks`, `snapshots-internal` and `snapshot-external`. Each is refused with its reason. This is the design for them.
Facts are marked **[run]** if they were tried on QEMU 10.0.2, **[code]** if they were read in this project's code, and are otherwise untested.

## Two mechanisms

A disk's copy today holds what the guest can read, taken from the top node through QEMU's NBD server. That flattens a chain, drops snapshots and would
decrypt. The six kinds need the other sort of copy, of a **file as it is**, and a way to **rename** what arrives.

| kind | files copied as they are | renamed |
| --- | --- | --- |
| `isos`, `kernel` | read-only ones | if the name is taken by other content |
| `snapshot-external`, and a chain whose base the destination has | each lower image, read-only. The top one is written, and is copied as in the next row | likewise |
| `luks`, `snapshots-internal` | the image that the guest writes | likewise |
| `same-name` | none | the disk |

## Read-only files

Name each by its SHA-256, which the source's agent computes once for each inode, size and time of change. A transfer then lists hashes.

- The destination keeps them in its disk folder's `.waves/files/HASH`, and asks only for those that it lacks. So a file crosses once for each folder or store, and an
  interrupted copy goes on from its length. The hash is checked before the file gets that name.
- At the attempt's start the file is hard-linked to its path. If the path has that content already, nothing is done. If it has other content, the file is renamed as below.
- The source keeps its file, since other guests may name it. It counts as keeping the store occupied only while one does.
- A file that no transfer and no definition names is deleted from `.waves/files`. The link count tells whether it was ever used.
- The file must be the one that QEMU has open. `OpenImages` checks that already. **[code]**
- `/var/lib/libvirt/boot` is no disk folder, and an unprivileged agent cannot write it. So a kernel arrives in the disk folder, and its definition follows.
  `DefinitionCheck` must then allow a read-only file that this attempt has brought.
- QEMU reads a kernel and an initrd only at its start. If they were replaced since, the destination's sizes differ from the stream's, and the load fails. They must be
  refused, as a replaced ISO is.

The ledger needs the hash and size of each file in a transfer, so that a plan counts a shared file once. That is a change of the log's format, and the main cost.

## A written image, as it is

The bytes of an encrypted qcow2 file are ciphertext, and hold its internal snapshots too. So one copy of the file serves both kinds, and no key leaves QEMU.

- **QEMU will not export the file beneath an open qcow2 image.** The export forbids resizing, which the image needs. **[run]**
- A dirty bitmap can be put on that file's node, and follows the file as it grows. It counted 2.1 MiB for a write of 2 MiB to new clusters, and grew with an internal snapshot. **[run]**
- Once the image has been given up, the export is allowed. But QEMU then refuses to tell its block status, so `qemu-img convert` fails on it. **[run]**

So the agent should read the file itself, as it does for references, and take only the bitmap from QEMU, through an empty node as now. That node's size must follow the
file's. It needs `O_DIRECT` where QEMU uses it. Tables that QEMU has only in its cache reach the file when it gives the image up, so the last round has them, and
only that round leaves a sound image. The destination must therefore not start its QEMU on the seed as it does today: it would read a header in mid-change.
It needs a flushed round first, and QEMU reads the tables again when it takes the image. Whether it also reads a changed LUKS header again is the first thing to try.

The destination must have the secret under the same UUID, which `Needs` already asks. **[code]** A wrong value shows when its QEMU starts, before any stop.

## Snapshots' records

libvirt refuses Begin for a domain that has any snapshot. A paused guest's copy [needs no job](paused-guests.md), but still takes its definition from Begin's dry run.

| option | cost |
| --- | --- |
| delete the records at the source before the copy, and keep them in the agent's folder | A source that loses power for good loses them, and the owner sees none during the copy. |
| **send every such guest by monitor commands**, with the definition from `dumpxml --migratable` | No job keeps others out, so the final check must also compare the snapshots. libvirt's own refusals must be asked another way. |

The records travel as checkpoints' do, and are defined again at the destination before the commit, parents first, with the current one marked. Each holds a whole
definition, which must pass `DefinitionCheck` and be renamed like the live one: a revert runs it as root.

## Renaming

The leader picks the name when it opens the transfer, so that both hosts and every later agent agree: the old stem, the first eight digits of the guest's UUID, and the old extension.
`Relocation` already rewrites a definition for a copy in another folder, and needs only that name. **[code]** A lower image that is renamed is also named in its overlay's header,
so the definition must spell out the chain, and the header must be rewritten before the guest's next boot by any other tool.

Under Nova, and under bare QEMU whose start program names the files, the path is fixed. There a taken name stays a reason to choose another host.

## Order

Renaming is the smallest, and the others need it. Read-only files come next, then written images, and snapshots last.
