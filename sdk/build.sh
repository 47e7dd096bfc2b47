# Builds the SDKs that the arguments name, or all. Sourced from this folder; sets $sdks, $agents and $CIRCLESTORE.
#
# An SDK is a folder here with these executables, each of which installs what it lacks:
#   build     builds it
#   test      tests it; $CIRCLESTORE is the command line's binary, for a relay
#   agent*    a device for the conformance scenario and the benchmark; conformance/README.md says what it speaks

root=$(cd .. && pwd)
# shellcheck source=deploy/tools.sh
source "$root/deploy/tools.sh"
# shellcheck source=sdk/typescript/tools.sh
source typescript/tools.sh

sdks=("$@")
(($#)) || for script in */build; do sdks+=("${script%/build}"); done
agents=()
need_rust_build
need_node
for sdk in "${sdks[@]}"; do
  "$sdk/build"
  for agent in "$PWD/$sdk"/agent*; do [[ ! -f $agent || ! -x $agent ]] || agents+=("$agent"); done
done

export CIRCLESTORE=${CIRCLESTORE:-$built/circlestore}
[[ -x $CIRCLESTORE ]] || build_release --bin circlestore
