# shellcheck shell=sh source-path=SCRIPTDIR
# An ordinary user logs in three times. The steps are in alice.sh.
. ./common.sh

is_logged_out() { ! systemctl --quiet is-active "user@$(id -u alice).service"; }
has_only_left_processes() { [ "$(loginctl show-user --value --property State alice)" = closing ]; }

# Her manager stops as soon as her last session is gone, and not ten seconds later.
echo UserStopDelaySec=0 >>/etc/systemd/logind.conf
systemctl restart systemd-logind

as_alice alice.sh follow_the_readme
eventually is_logged_out
as_alice alice.sh start_and_use_a_pool
eventually has_only_left_processes
as_alice alice.sh find_the_pool_and_end_it
eventually is_logged_out

# Root's pool is in a scope of the system's.
su --login root --command 'set -eux; . /opt/common.sh; . /opt/alice.sh
    saltpan up --nodes 1; is_capped 0; saltpan down'

# A service keeps its processes, so it gets caps only in a cgroup that was delegated to it.
. ./alice.sh
saltpan up >said
grep -q 'is shared' said
saltpan down
systemd-run --quiet --scope --property Delegate=yes saltpan up
is_capped 0
saltpan down
