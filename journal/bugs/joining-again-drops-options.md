# Joining again dropped options, and called a dead agent joined

Fixed. A host had joined with `-- --advertise ...`, and joined again with `-- --verify ping`. The new options replaced all the old ones,
so the agent listened on every address and advertised none. It ended with status 2, and the command had already printed "Joined".

Options are now replaced by name (`JoinIT`), and quoted by systemd's rules, which differ from a shell's in the backslash. The command
also waits until the service says that it has started, and otherwise fails with the service's own words (`checks/roll-out`).
To check the options in the command would not have been enough: it runs as root, and the service does not.
