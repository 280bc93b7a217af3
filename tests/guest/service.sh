# shellcheck shell=sh source-path=SCRIPTDIR
# The runbook's installation on one machine, and then a job of alice's under Slurm.
. ./common.sh

dpkg --install saltpan.deb
sed -E 's/node[0-9]\.cluster/guest/g; s/^seeds = .*/seeds = ["guest:461"]/; s/128GiB/256MiB/' \
    /usr/share/saltpan/node.toml >/etc/saltpan/node.toml
runuser -u saltpan -- /usr/bin/saltpan init --config /etc/saltpan/node.toml
systemctl enable --now saltpan
eventually saltpan resume
eventually saltpan ping

cat >/etc/slurm/slurm.conf <<'END'
ClusterName=guest
SlurmctldHost=guest
SlurmUser=slurm
StateSaveLocation=/var/lib/slurm/slurmctld
SlurmdSpoolDir=/var/lib/slurm/slurmd
MpiDefault=none
ProctrackType=proctrack/cgroup
TaskPlugin=task/cgroup
SelectType=select/cons_tres
SelectTypeParameters=CR_Core_Memory
SchedulerParameters=batch_sched_delay=0,sched_interval=1
ReturnToService=2
NodeName=guest CPUs=1 RealMemory=1800 MemSpecLimit=1024
PartitionName=all Nodes=ALL Default=YES State=UP
END
printf '%s\n' ConstrainRAMSpace=yes ConstrainSwapSpace=yes >/etc/slurm/cgroup.conf
# Slurm resolves no name on a machine whose only address is 127.0.0.1.
ip address add 127.0.0.2/8 dev lo
systemctl start munge slurmctld slurmd
is_idle() { [ "$(sinfo --noheader --format %T)" = idle ]; }
eventually is_idle
/usr/bin/saltpan doctor | grep "preloads /usr/lib/saltpan/"
saltpan doctor

# shellcheck disable=SC2016
as_alice common.sh 'status=0
    sbatch --wait --nodes=1 --ntasks-per-node=1 --mem=160M --output=job.out \
        /usr/share/saltpan/job.sbatch python /opt/programs.py spill 160 || status=$?
    cat job.out
    [ $status = 0 ]'
python programs.py check_corner
systemd-run --quiet --scope --property MemoryHigh=200M python programs.py check_limit 200

# systemd brings back a node that has crashed.
has_restarted() { [ "$(systemctl show --value --property NRestarts saltpan)" = 1 ]; }
systemctl kill --signal KILL saltpan
eventually has_restarted
eventually saltpan resume
# No other node can vouch for this one's disk, so the restart was forced.
eventually saltpan doubts accept
eventually saltpan ping
python programs.py check_corner
systemctl stop saltpan
[ "$(systemctl show --value --property Result saltpan)" = success ]

# An upgrade leaves the node running. A removal stops it, and keeps its key and its data.
systemctl start saltpan
node=$(systemctl show --value --property MainPID saltpan)
dpkg --install saltpan.deb
[ "$(systemctl show --value --property MainPID saltpan)" = "$node" ]
dpkg --purge saltpan
[ ! -e "/proc/$node" ]
[ -s /etc/saltpan/key ]
[ -n "$(ls /var/lib/saltpan)" ]
