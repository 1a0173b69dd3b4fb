# yaml-language-server: $schema=../docs/test-file.schema.json
# The reference store's lost update, declared as known. Expected: known-anomalies.
# A second bug fails the run: --bug read-skew --set database.options.bug-probability=0.001
duration: 30s

database:
  plugin: reference
  options:
    lost-update-probability: 0.1

known-anomalies:
  - {type: lost-update, max-rate: 2%, issue: REF-1}
  - {type: incompatible-order, max-rate: 1%, issue: REF-1}
  - {type: G-single-item, edge-kinds: [rw, ww], max-rate: 10%, issue: REF-1}
  - {type: G-single, edge-kinds: [rw, ww], max-rate: 1%, issue: REF-1}
  - {type: G-nonadjacent-item, edge-kinds: [rw, ww], max-rate: 1%, issue: REF-1}
  - {type: G-nonadjacent, edge-kinds: [rw, ww], max-rate: 1%, issue: REF-1}
  - {type: G-single-item-process, edge-kinds: [rw, ww], max-rate: 1%, issue: REF-1}
  - {type: G-single-process, edge-kinds: [rw, ww], max-rate: 1%, issue: REF-1}
  - {type: G-nonadjacent-item-process, edge-kinds: [rw, ww], max-rate: 1%, issue: REF-1}
  - {type: G-nonadjacent-process, edge-kinds: [rw, ww], max-rate: 1%, issue: REF-1}
  - {type: G-single-item-realtime, edge-kinds: [rw, ww], max-rate: 1%, issue: REF-1}
  - {type: G-single-realtime, edge-kinds: [rw, ww], max-rate: 1%, issue: REF-1}
  - {type: G-nonadjacent-item-realtime, edge-kinds: [rw, ww], max-rate: 1%, issue: REF-1}
  - {type: G-nonadjacent-realtime, edge-kinds: [rw, ww], max-rate: 1%, issue: REF-1}
