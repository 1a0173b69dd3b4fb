# yaml-language-server: $schema=../../../docs/test-file.schema.json
# Requires the Debian packages redis-server and python3-redis. See docs/tutorial.md.
duration: 30s
consistency-models: [strict-serializable]
database:
  plugin: external
  nodes: 1
  options:
    client-command: exec /usr/bin/python3 "${TEST_DIRECTORY}/redis_client.py"
    start-command: >
      exec redis-server --bind "$ISOPROOF_HOST" --port "$ISOPROOF_PORT" --protected-mode no
      --appendonly yes --appendfsync always
workload:
  workers: 16
  rate: 2000
faults:
  random: [crash, restart, pause, {kind: partition, shape: clients}]
