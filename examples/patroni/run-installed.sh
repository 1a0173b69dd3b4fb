#!/usr/bin/env bash
# Usage: run-installed.sh COMMAND...
# Runs COMMAND with the programs and libraries of 'bin/install-database patroni-3.0'.
set -euo pipefail
directory=${ISOPROOF_DATABASES:-$(dirname "$0")/../../.databases}/patroni-3.0
if [[ ! -d $directory ]]; then
  echo "$directory does not exist. Run 'bin/install-database patroni-3.0'." >&2
  exit 1
fi
export PATH=$directory/bin:$directory/lib/postgresql/15/bin:$PATH
export PYTHONPATH=$directory/lib/python3/dist-packages PYTHONDONTWRITEBYTECODE=1
export LD_LIBRARY_PATH=$directory/lib/$(uname -m)-linux-gnu${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH}
exec "$@"
