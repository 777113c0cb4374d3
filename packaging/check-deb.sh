#!/usr/bin/env bash
# Installs a package over a disposable overlay of the system, and runs the unit's command and a network with a newcomer from it. Needs root.
# Usage: check-deb.sh PACKAGE DIRECTORY_OF_CISTERN_TESTNET
set -euo pipefail
if [[ ${1-} != --isolated ]]; then
  directory=$(mktemp -d)
  trap 'rmdir "$directory"' EXIT
  unshare --mount --net --pid --fork --kill-child --mount-proc "$0" --isolated "$directory" "$@"
  exit
fi
directory=$2 package=$3 target_directory=$4
mount -t tmpfs tmpfs "$directory"
# The package's scripts must not find the host's service manager.
mount -t tmpfs tmpfs /run
for name in etc usr var; do
  mkdir "$directory/$name"{,.work}
  mount -t overlay overlay -o "lowerdir=/$name,upperdir=$directory/$name,workdir=$directory/$name.work" "/$name"
done
ip link set lo up

dpkg --install "$package"
systemd-analyze verify cistern.service
bash -c 'source /usr/share/bash-completion/completions/cistern && complete -p cistern'

/usr/bin/cistern init-network --network test "$directory/network" >/dev/null
cp "$directory/network/genesis.toml" /etc/cistern/
read -ra unit_command < <(sed -n 's/^ExecStart=//p' /lib/systemd/system/cistern.service)
"${unit_command[@]}" &
timeout 30 bash -c 'until /usr/bin/cistern status 2>/dev/null; do sleep 0.1; done'
kill $!
wait $!

"$target_directory/cistern-testnet" run "$(dirname "$0")/../scenarios/small-network.toml" --node-binary /usr/bin/cistern

echo 'peers = ["127.0.0.1:7410"]' >>/etc/cistern/cistern.toml
dpkg --install "$package"
grep --quiet '^peers' /etc/cistern/cistern.toml
dpkg --purge cistern
[[ ! -e /usr/bin/cistern && -e /var/lib/cistern/identity.key ]]
echo "PASS $package"
