# yaml-language-server: $schema=../../../docs/test-file.schema.json
# Redis with a flipped bit in its log, which has no checksum. Expected: invalid. See docs/tutorial.md.
duration: 10s
consistency-models: [strict-serializable]
database:
  plugin: external
  nodes: 1
  command-faults:
    - {kind: flip-bit, effect: stops-node}
  options:
    client-command: exec /usr/bin/python3 "${TEST_DIRECTORY}/redis_client.py"
    start-command: >
      exec redis-server --bind "$ISOPROOF_HOST" --port "$ISOPROOF_PORT" --protected-mode no
      --appendonly yes --appendfsync always
    flip-bit-apply-command: |
      cp appendonlydir/*.incr.aof "$ISOPROOF_STATE_DIRECTORY/original"
      /usr/bin/python3 - appendonlydir/*.incr.aof <<'END'
      import mmap, re, sys
      with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as log:
          *_, last_append = re.finditer(rb"RPUSH\r\n(?:.*\r\n){3}\d+", log[:])
          log[last_append.end() - 1] ^= 1
      END
    flip-bit-confirm-command: >
      ! cmp --silent appendonlydir/*.incr.aof "$ISOPROOF_STATE_DIRECTORY/original"
    flip-bit-heal-command: "true" # The bit stays flipped.
workload:
  workers: 16
  rate: 500
faults:
  schedule: [{at: 5s, duration: 1s, kind: flip-bit}]
