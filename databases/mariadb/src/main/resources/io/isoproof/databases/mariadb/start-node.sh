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
