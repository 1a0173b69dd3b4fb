# yaml-language-server: $schema=../docs/test-file.schema.json
# mariadb.yaml with its missed write conflicts declared as known. Expected: known-anomalies.
# Install it with: bin/install-database mariadb
duration: 20s
consistency-models: [snapshot-isolation]

database:
  plugin: mariadb
  nodes: 1
  options:
    version: "10.11"
    isolation: repeatable-read
    innodb-snapshot-isolation: false

faults: none

known-anomalies:
  - {type: lost-update, max-rate: 2%, issue: missed write conflict}
  - {type: internal, max-rate: 2%, issue: missed write conflict}
  - {type: G-single-item, edge-kinds: [rw, ww], max-rate: 20%, issue: missed write conflict}
  - {type: G-single, edge-kinds: [rw, ww], max-rate: 1%, issue: missed write conflict}
  - {type: G-nonadjacent-item, edge-kinds: [rw, ww], max-rate: 5%, issue: missed write conflict}
  - {type: G-nonadjacent, edge-kinds: [rw, ww], max-rate: 1%, issue: missed write conflict}
