# yaml-language-server: $schema=../../docs/test-file.schema.json
# The bundled reference store. Expected: valid.
duration: 3m

database:
  plugin: reference
  nodes: 3
