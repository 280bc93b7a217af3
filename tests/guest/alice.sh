# shellcheck shell=sh
# What the user does in each of her sessions.
export SALTPAN_POOL="/var/tmp/${USER:-root}-pool"

pid_of() { saltpan status | awk -v node="$1" '$1 == node && $2 == "up" { print $4 }'; }
cgroup_of() { echo "/sys/fs/cgroup$(cut -d: -f3 "/proc/$1/cgroup")"; }

# The node has its cap, and a program enters it.
is_capped() {
    pid=$(pid_of "$1")
    [ "$(cat "$(cgroup_of "$pid")/memory.max")" = $((256 << 20)) ]
    [ "$(saltpan exec --node "$1" -- cat /proc/self/cgroup)" = "$(cat "/proc/$pid/cgroup")" ]
}

follow_the_readme() {
    sh -eux /opt/readme.sh </opt/readme.py
    rm -r "$SALTPAN_POOL"
}

start_and_use_a_pool() {
    saltpan up --nodes 3 --memory 256MiB
    is_capped 0
    saltpan doctor
    saltpan run --ranks 3 -- cat /proc/self/cgroup >ranks
    [ "$(grep -o 'saltpan-.*-node-[0-2]$' ranks | sort -u | wc -l)" = 3 ]
    saltpan exec --node 0 -- python /opt/programs.py write
    saltpan exec --node 1 -- python /opt/programs.py stay_beside_cached_names

    # The kernel kills a program that goes over the cap, and spares the nodes.
    pid=$(pid_of 0) status=0
    saltpan exec --node 0 -- python -c 'b"x" * (300 << 20)' || status=$?
    [ $status = 137 ]
    [ "$(pid_of 0)" = "$pid" ]
    pid_of 2 >node-2.pid
}

find_the_pool_and_end_it() {
    [ "$(pid_of 2)" = "$(cat node-2.pid)" ]
    kill -9 "$(cat node-2.pid)"
    saltpan up
    is_capped 2

    # When all have crashed, their scope is gone too.
    pids="$(pid_of 0) $(pid_of 1) $(pid_of 2)"
    # shellcheck disable=SC2086
    kill -9 $pids
    saltpan up
    is_capped 1

    saltpan mount pool -- python /opt/programs.py read_files pool
    saltpan mount pool
    python /opt/programs.py read_files_in_background pool
    saltpan unmount pool

    # A program that is under a cap outlives `down`, and the cap does not.
    cap=$(cgroup_of "$(pid_of 0)")
    saltpan exec --node 0 -- sleep 1000 &
    eventually grep -qx $! "$cap/cgroup.procs"
    saltpan down
    [ ! -e "$cap" ]
    kill $!
    eventually test ! -e "$(dirname "$cap")"
}
