# shellcheck shell=bash
# Creates ./data if it is missing, recovers a Galera node's position, and then executes "$@".
set -euo pipefail
export PATH=$INSTALLATION_DIRECTORY/bin:$INSTALLATION_DIRECTORY/sbin:$PATH:/usr/sbin:/sbin
LD_LIBRARY_PATH=$INSTALLATION_DIRECTORY/lib/$(uname -m)-linux-gnu${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH}
# A starting server deletes the temporary tables in TMPDIR, also those of other nodes.
export LD_LIBRARY_PATH TMPDIR=$PWD

if [[ ! -d data ]]; then
  rm -rf data.new
  mariadb-install-db --no-defaults --basedir="$INSTALLATION_DIRECTORY" --datadir=./data.new \
    --skip-test-db --skip-name-resolve
  password=${DATABASE_PASSWORD//\\/\\\\}
  "$1" --no-defaults --bootstrap --basedir="$INSTALLATION_DIRECTORY" --datadir="$PWD/data.new" <<SQL
FLUSH PRIVILEGES;
SET NAMES utf8mb4;
CREATE DATABASE \`$DATABASE_NAME\`;
CREATE USER '$DATABASE_USER'@'%' IDENTIFIED BY '${password//\'/\'\'}';
GRANT ALL ON \`$DATABASE_NAME\`.* TO '$DATABASE_USER'@'%';
SQL
  mv data.new data
fi

# With the state transfer method rsync, anyone could read and write ./data through the joiner's
# daemon. The method rsync_password is the same, with a wrapper that makes rsync require a password.
if [[ -f rsync.secrets ]]; then
  REAL_RSYNC=$(type -P rsync) || { echo 'Galera needs the program rsync.' >&2 && exit 1; }
  export REAL_RSYNC NODE_DIRECTORY=$PWD PATH=$PATH:$PWD/bin
  mkdir -p bin
  cat >bin/wsrep_sst_rsync_password <<'SCRIPT'
#!/bin/sh
PATH=$NODE_DIRECTORY/bin:$PATH exec wsrep_sst_rsync "$@"
SCRIPT
  cat >bin/rsync <<'SCRIPT'
#!/bin/sh
secrets_file=$NODE_DIRECTORY/rsync.secrets
IFS=: read -r USER RSYNC_PASSWORD <"$secrets_file" || exit
if [ "$1" = --daemon ]; then
  exec "$REAL_RSYNC" "$@" "--dparam=authusers=$USER" "--dparam=secretsfile=$secrets_file"
fi
export USER RSYNC_PASSWORD
exec "$REAL_RSYNC" "$@"
SCRIPT
  chmod +x bin/*
  if [[ ! -x bin/rsync ]]; then
    echo "Cannot execute $PWD/bin/rsync. Use a directory that is not mounted noexec." >&2
    exit 1
  fi
fi

# New nodes join one at a time. A node that misses another's join during its own state transfer
# cannot be a donor, and a node that it serves stays outside the cluster (journal/real-databases.md).
if [[ -v PREDECESSOR_SOCKET ]]; then
  until ((SECONDS > JOIN_WAIT_SECONDS)) ||
    timeout 2 bash -c ': <"/dev/tcp/$PREDECESSOR_SOCKET"' 2>/dev/null; do
    sleep 0.2
  done
fi

if [[ -f data/grastate.dat ]]; then
  if grep -qx 'safe_to_bootstrap: 1' data/grastate.dat; then
    set -- "$@" --wsrep-new-cluster # This node was the last member of the primary component.
  fi
  # After a crash only InnoDB knows the position. A node that did not recover it would accept a
  # staler peer's state. The null UUID marks an unfinished state transfer, with nothing to recover.
  if grep -qE '^seqno: +-1' data/grastate.dat && ! grep -qE '^uuid: +[-0]+$' data/grastate.dat; then
    "$@" --wsrep-recover 2>&1 | tee recovery.log
    set -- "$@" "--wsrep-start-position=$(sed -n 's/.*WSREP: Recovered position: *//p' recovery.log)"
  fi
fi
exec "$@"
