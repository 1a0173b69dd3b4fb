# yaml-language-server: $schema=../../../docs/test-file.schema.json
# Requires the Debian package redis-server, and the jar that docs/tutorial.md builds.
duration: 30s
consistency-models: [strict-serializable]
database:
  plugin: redis
  plugin-jars: [target/redis-plugin.jar]
  nodes: 1
workload:
  workers: 16
  rate: 2000
faults:
  random: [crash, restart, pause, {kind: partition, shape: clients}]
