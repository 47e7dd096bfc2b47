# Sourced from this folder by the scripts that use Hermes. It ends them on a machine that cannot run it.

root=$(cd ../.. && pwd)
# shellcheck source=deploy/tools.sh
source "$root/deploy/tools.sh"
# shellcheck source=sdk/typescript/tools.sh
source ../typescript/tools.sh

if [[ $(uname -sm) != "Linux x86_64" ]]; then
  echo "Skipped: React Native's tests, since its Hermes runs only on Linux on x86-64."
  exit 0
fi
need_node
