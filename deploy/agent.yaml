# Install as /etc/isoproof/agent.yaml. docs/commands.md lists all keys.
coordinators: [coordinator-1:7000, coordinator-2:7000]
credentials: /etc/isoproof/credentials
directory: /var/lib/isoproof
firewall: true
