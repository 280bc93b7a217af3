# shellcheck shell=sh
# What the guest's scripts share.
export PATH="/opt/env/bin:$PATH" PS4='+ '

# Waits until a command succeeds, for five minutes of the guest's time.
eventually() (
    set +x
    for _ in $(seq 300); do
        if "$@"; then return; fi
        sleep 1
    done
    return 1
)

# Runs a function of a script in a login session of alice's, and logs out.
as_alice() {
    su --login alice --command "set -eux; . /opt/common.sh; . /opt/$1; $2"
}
