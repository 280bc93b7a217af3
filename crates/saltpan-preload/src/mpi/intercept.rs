//! What happens before and after each call that the program makes.

use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;

use saltpan_proto::preload::{MPI_RANK_VARIABLES, MPI_SETTINGS, MPI_WORLD_VARIABLE, allocation};

use super::abi::abi;
use super::arguments::{Arguments, Part, hull};
use super::binding::rebind;
use super::lending::{Loan, lend};
use super::library::{self, Communicator, Datatype, Words, is_complete};
use super::mirror::Mirror;
use super::packer::{has_few_good_handles, is_packed_short};
use super::pending::{self, Key, Operation};
use super::proxies;
use super::signature::{Action, Buffer, Report, Requests, Signature};
use super::status::{self, Statuses};
use super::temporaries;
use super::windows::{self, Exposed};
use crate::next::Next;
use crate::support::{die, warn};
use crate::{client, spans};

/// Stands for a buffer in a view that has nothing to move, so that any use of it would be loud.
const UNMAPPED: usize = 4096;

/// `saltpan run` starts its ranks apart, so each would have an `MPI_COMM_WORLD` of its own, and its sums
/// would leave the others out. A rank may still run `mpiexec`, or submit a job that does.
fn refuse_worlds_of_one() {
    let text = |name| std::env::var(name).ok();
    if text("SALTPAN_RANKS").is_some_and(|it| it != "1")
        && text("SALTPAN_ALLOCATION") == Some(allocation())
        && !is_one_world()
        && MPI_RANK_VARIABLES.into_iter().all(|it| text(it).is_none())
    {
        warn(
            "`saltpan run` cannot start an MPI program of several ranks, since each would be alone in \
             its MPI_COMM_WORLD; add --mpi, or run \
             `mpiexec -n 1 PROGRAM` in each rank if they are meant to be apart",
        );
        // SAFETY: it ends the process, without handlers that might call MPI.
        unsafe { libc::_exit(1) }
    }
}

fn is_one_world() -> bool {
    std::env::var(MPI_WORLD_VARIABLE).is_ok_and(|it| it == allocation())
}

/// Under another library's launcher, `MPI_Init` makes each rank a world of one, and says nothing.
fn refuse_another_world() {
    let world = Communicator(abi().comm_world);
    let found = [world.rank().map(|it| it.to_string()), world.size().map(|it| it.to_string())];
    if found != ["SALTPAN_RANK", "SALTPAN_RANKS"].map(|name| std::env::var(name).ok()) {
        warn(
            "the ranks of this job are not one MPI_COMM_WORLD; give `saltpan run` the launcher of the \
             program's own MPI library, as in --mpiexec mpiexec.mpich or --mpiexec 'srun --mpi=pmix'",
        );
        // SAFETY: it ends the process, without handlers that might call MPI.
        unsafe { libc::_exit(1) }
    }
}

/// A call that this library stands in front of.
pub struct Call {
    next: Next,
    action: Action,
    signature: OnceLock<Signature>,
}

impl Call {
    pub const fn new(name: &'static str, action: Action) -> Self {
        Self { next: Next::new(name), action, signature: OnceLock::new() }
    }

    /// # Safety
    /// `words` must be right for the call.
    #[inline(never)]
    pub unsafe fn intercept(&self, words: Words) -> c_int {
        let arguments = Arguments(words);
        match self.action {
            Action::Initialize => self.initialize(&arguments),
            _ if !(client::is_connected() || spans::were_ever_added()) => self.forward(&arguments),
            Action::Transfer(parameters) => {
                let derive = || Signature::derive(self.next.name(), parameters);
                self.transfer(arguments, self.signature.get_or_init(derive))
            }
            Action::Pack => self.pack(&arguments),
            action => match action.requests().filter(|_| proxies::were_ever_made()) {
                Some(place) => proxies::replacing(arguments, place, |it| self.manage(it)),
                None => self.manage(arguments),
            },
        }
    }

    fn forward(&self, arguments: &Arguments) -> c_int {
        // SAFETY: they are the program's, or have mirrors in place of its buffers.
        unsafe { library::call(&self.next, arguments.0) }
    }

    fn initialize(&self, arguments: &Arguments) -> c_int {
        refuse_worlds_of_one();
        for (name, value) in MPI_SETTINGS {
            if std::env::var_os(name).is_none() {
                // SAFETY: no less safe than MPI's own changes to the environment in this call.
                unsafe { std::env::set_var(name, value) };
            }
        }
        rebind();
        let result = self.forward(arguments);
        // A session makes no MPI_COMM_WORLD.
        if result == 0 && is_one_world() && !self.next.name().contains("Session") {
            refuse_another_world();
        }
        result
    }

    /// Makes a call of `MPI_Pack`, and adds what MPICH 4.0 leaves out.
    fn pack(&self, arguments: &Arguments) -> c_int {
        let ([from, _, datatype, to, ..], is_long) =
            (arguments.0, self.next.name().ends_with("_c"));
        let [count, room] = [1, 4].map(|at| arguments.number(at, is_long) as usize);
        let position = || arguments.entry(5, 0, is_long) as usize;
        let start = position();
        self.then(arguments, || {
            let at_risk = has_few_good_handles().then(|| Datatype::of(datatype)).flatten();
            let Some(datatype) = at_risk.filter(is_packed_short) else { return };
            let (len, done) = (count * datatype.size, position() - start);
            // SAFETY: these bytes lie within the program's buffer.
            let packed = || unsafe { std::slice::from_raw_parts_mut((to + start) as *mut u8, len) };
            if done < len && start + len <= room && datatype.pack_rest(from, packed(), done) {
                arguments.store(5, start + len, is_long);
            }
        })
    }

    fn transfer(&self, mut arguments: Arguments, signature: &Signature) -> c_int {
        if signature.unknown.iter().any(|&at| spans::end_of(arguments.0[at]).is_some()) {
            let name = self.next.name();
            die(&format!(
                "{name} cannot be given a view or a spilled array; give it memory from MPI_Alloc_mem"
            ));
        }
        let outlives_call =
            signature.request.or(signature.split_file).is_some() || signature.window.is_some();
        let (mut in_views, mut in_small_views) = (Vec::new(), Vec::new());
        for buffer in &signature.buffers {
            if arguments.is_for_nobody(buffer) {
                continue;
            }
            let parts = arguments.parts(signature, buffer).unwrap_or_default();
            if parts.iter().any(|part| spans::overlap(&part.bounds())) {
                // A peer may read a window as soon as a fence returns, before a mirror is stored.
                let bounds = hull(parts.iter().map(Part::bounds));
                if !(signature.window.is_some() && windows::contain(&bounds)) {
                    in_views.push((buffer, parts));
                }
            } else if parts.is_empty() && spans::end_of(arguments.0[buffer.address]).is_some() {
                arguments.0[buffer.address] = UNMAPPED + buffer.address * size_of::<u128>();
            } else if signature.may_pack_from(buffer)
                && parts.iter().any(|part| is_packed_short(&part.datatype))
            {
                // A mirror spares MPI that type, whatever memory the buffer is in.
                in_views.push((buffer, parts));
            } else if outlives_call
                && buffer.is_received
                && parts.iter().any(|part| client::has_view(&part.bounds()))
            {
                // MPI can reach it, but its commit must be refused until the message is there.
                in_small_views.push(parts);
            }
        }
        if in_views.is_empty() && in_small_views.is_empty() {
            return self.forward(&arguments);
        }
        pending::free_complete_orphans();
        let may_be_bypassed = outlives_call && !super::entries::divert();
        let may_have_proxy = signature.request.is_some() && signature.window.is_none();
        let is_due_later =
            |buffer: &Buffer| may_be_bypassed && (buffer.is_received || signature.is_persistent);
        let note = |parts: &Vec<Part>| Loan::of_small_view(parts, !may_be_bypassed);
        let mut loans = Vec::from_iter(in_small_views.iter().map(note));
        in_views.retain(|(buffer, parts)| {
            let lend = || lend(self.next.name(), parts, buffer.is_received, may_have_proxy);
            is_due_later(buffer).then(lend).flatten().map(|loan| loans.push(loan)).is_none()
        });
        let needs_proxy = in_views.iter().any(|(buffer, _)| is_due_later(buffer));
        let replace = |(buffer, parts)| {
            Mirror::replace(&mut arguments, signature, buffer, parts, outlives_call)
        };
        let mirrors = in_views.into_iter().map(replace).collect();
        // A receive from nobody may share its request, and so its status, with other operations.
        let has_peer = signature.source.is_none_or(|at| arguments.int(at) != abi().proc_null);
        let operation = Operation::new(mirrors, loans, signature, signature.has_length && has_peer);
        operation.each(|mirror| mirror.load(|_| true));
        let status = signature.status.filter(|_| signature.has_length);
        let status = status.map(|at| Statuses::ask_for(&mut arguments, at, 1));
        let is_in_file = operation.any(Mirror::is_in_file);
        if is_in_file {
            crate::heap::wrap_late();
        }
        let result = temporaries::during(is_in_file, || self.forward(&arguments));
        operation.store_message(status.filter(|_| result == 0).and_then(|it| it.message_bytes(0)));
        let is_not_started = outlives_call && result != 0 || signature.is_persistent;
        operation.store_message((operation.has_length && is_not_started).then_some(0));
        // MPICH 4 does a persistent collective's local copies already when it is set up.
        if result != 0 || !outlives_call || signature.is_persistent {
            operation.finish();
        }
        if result != 0 {
            return result;
        }
        let keys = [
            signature.request.map(|at| Key::Request(arguments.listed_handle(at, 0))),
            signature.split_file.map(|at| Key::SplitFile(arguments.0[at])),
            (signature.window).map(|[window, target]| Key::Window {
                window: arguments.handle(window),
                target: arguments.int(target),
            }),
        ];
        keys.into_iter().flatten().for_each(|key| pending::insert(key, operation.clone()));
        if let Some(at) = signature.request.filter(|_| needs_proxy) {
            let proxy = proxies::make(arguments.listed_handle(at, 0));
            arguments.store(at, proxy, !abi().has_int_handles);
        }
        result
    }

    /// The calls that move no bytes themselves.
    fn manage(&self, mut arguments: Arguments) -> c_int {
        let whole = |window| {
            Key::Window { window, target: c_int::MIN }..=Key::Window { window, target: c_int::MAX }
        };
        let only = |key| key..=key;
        let (first, second) = (arguments.int(0) as usize, arguments.int(1) as usize);
        match self.action {
            Action::CreateWindow => self.expose(&arguments, 0, || arguments.listed_handle(5, 0)),
            Action::AttachToWindow => self.expose(&arguments, 1, || arguments.handle(0)),
            Action::DetachFromWindow => self.then(&arguments, || {
                windows::take(arguments.handle(0), Some(arguments.0[1]));
            }),
            Action::FreeWindow => {
                let window = arguments.listed_handle(0, 0);
                // MPI may give the handle to another thread as soon as it has freed it.
                let exposed = windows::take(window, None);
                let result = self.flush(&arguments, whole(window));
                exposed.into_iter().filter(|_| result != 0).for_each(|it| it.keep_with(window));
                result
            }
            Action::AttachBuffer { at } => {
                let len = arguments.number(at + 1, self.next.name().ends_with("_c")).max(0);
                arguments.0[at] = windows::lend_send_buffer(arguments.0[at], len as usize);
                self.forward(&arguments)
            }
            Action::DetachBuffer { at } => self.then(&arguments, || {
                let own = windows::return_send_buffer(arguments.entry(at, 0, true) as usize);
                own.inspect(|&own| arguments.store(at, own, true));
            }),
            Action::Finalize => {
                pending::free_all_orphans();
                self.forward(&arguments)
            }
            _ if pending::is_empty() => self.forward(&arguments),
            Action::FlushWindow { at } => self.flush(&arguments, whole(arguments.handle(at))),
            Action::FlushTarget => {
                let key = Key::Window { window: arguments.handle(1), target: arguments.int(0) };
                self.flush(&arguments, only(key))
            }
            Action::EndSplit => self.flush(&arguments, only(Key::SplitFile(arguments.0[0]))),
            Action::Start(given) => self.start(&arguments, given),
            Action::Complete(given, report) => self.complete(&mut arguments, given, report),
            Action::FreeRequest => self.free_request(&arguments),
            Action::Ready => self.ready(&arguments, 1, |index| index == first),
            Action::ReadyRange => {
                self.ready(&arguments, 2, |index| (first..=second).contains(&index))
            }
            Action::ReadyList => self.ready(&arguments, 2, |index| {
                arguments.lists(1, arguments.number(0, false), index)
            }),
            Action::Arrived => self.then(&arguments, || {
                if arguments.entry(2, 0, false) != 0 {
                    each_mirror(arguments.handle(0), |mirror| {
                        mirror.store(|index| index == second)
                    });
                }
            }),
            Action::Transfer(_) | Action::Pack | Action::Initialize | Action::Cancel => {
                self.forward(&arguments)
            }
        }
    }

    /// Makes the call, and if it succeeds, does `more`.
    fn then(&self, arguments: &Arguments, more: impl FnOnce()) -> c_int {
        let result = self.forward(arguments);
        if result == 0 {
            more();
        }
        result
    }

    /// For a call that puts the memory whose address and size are `at` in a window.
    fn expose(&self, arguments: &Arguments, at: usize, window: impl FnOnce() -> usize) -> c_int {
        let exposed = Exposed::new(arguments.0[at], arguments.number(at + 1, true).max(0) as usize);
        self.then(arguments, || _ = exposed.map(|exposed| exposed.keep_with(window())))
    }

    /// For a call that completes all operations with these keys. They stay listed until they are
    /// stored, since another thread's call may complete them too.
    fn flush(&self, arguments: &Arguments, keys: std::ops::RangeInclusive<Key>) -> c_int {
        let due = pending::within(keys);
        let result = self.forward(arguments);
        for (key, operations) in due {
            operations.iter().for_each(|operation| operation.finish());
            pending::remove_finished(key);
        }
        result
    }

    fn start(&self, arguments: &Arguments, given: Requests) -> c_int {
        let before = arguments.requests(given);
        for operation in before.iter().copied().flat_map(pending::persistent) {
            operation.set_under_way(true);
            // The partitions of a send are loaded as each is declared ready.
            operation.each(|mirror| {
                let is_due = mirror.is_received || !operation.is_partitioned;
                mirror.load(|_| is_due);
            });
        }
        let result = self.forward(arguments);
        // Open MPI replaces the request of a buffered send that is still under way.
        for (old, new) in before.into_iter().zip(arguments.requests(given)) {
            if old != new {
                let moved = pending::take(Key::Request(old)..=Key::Request(old));
                moved.into_iter().for_each(|it| pending::insert(Key::Request(new), it));
            }
        }
        result
    }

    fn ready(
        &self,
        arguments: &Arguments,
        request: usize,
        chosen: impl Fn(usize) -> bool,
    ) -> c_int {
        each_mirror(arguments.handle(request), |mirror| mirror.load(&chosen));
        self.forward(arguments)
    }

    /// MPI is asked which are complete only after an error: MPICH would then take a persistent one for inactive.
    fn complete(&self, arguments: &mut Arguments, given: Requests, report: Report) -> c_int {
        let with_operations = |request| (request, pending::get(Key::Request(request)));
        let mut before: Vec<_> =
            arguments.requests(given).into_iter().map(with_operations).collect();
        before.iter_mut().for_each(|it| it.1.retain(|operation| operation.add_waiter()));
        let statuses = (before.iter().flat_map(|it| &it.1).any(|it| it.has_length))
            .then(|| Statuses::ask_for(arguments, self.status_place(given, report), before.len()));
        let result = self.forward(arguments);
        let after = arguments.requests(given);
        for (nth, (request, operations)) in before.into_iter().enumerate() {
            for operation in operations {
                if operation.has_length && result == 0 && arguments.reports(given, report, nth) {
                    let status = statuses.as_ref().zip(arguments.status_of(report, nth));
                    operation.store_message(status.and_then(|(all, at)| all.message_bytes(at)));
                }
                if after[nth] != request {
                    operation.finish();
                    pending::remove(Key::Request(request), &operation);
                } else if arguments.reports(given, report, nth)
                    && (result == 0 || is_complete(request))
                {
                    operation.finish();
                }
                operation.waiters.fetch_sub(1, SeqCst);
            }
        }
        result
    }

    /// The statuses are the last argument of a call that completes requests.
    fn status_place(&self, given: Requests, report: Report) -> usize {
        let answers = match report {
            Report::All => 0,
            Report::Flag => 1,
            Report::Index if self.next.name().ends_with("Waitany") => 1,
            Report::Index | Report::Indices => 2,
        };
        1 + usize::from(given == Requests::List) + answers
    }

    fn free_request(&self, arguments: &Arguments) -> c_int {
        let request = arguments.listed_handle(0, 0);
        let operations = pending::take_unawaited(request);
        let may_be_active = |it: &Operation| it.any(Mirror::is_active) || it.has_loans();
        if !operations.iter().any(|it| may_be_active(it)) || is_complete(request) {
            for operation in operations {
                if operation.has_length && operation.any(Mirror::is_active) {
                    operation.store_message(status::message_bytes_of(request));
                }
                operation.finish();
            }
            return self.forward(arguments);
        }
        if operations.iter().any(|it| it.needs_a_wait()) {
            die("a request was freed while it was receiving into a view or a spilled array; call \
                 MPI_Wait on it instead");
        }
        let keeps_datatype = |it: &Operation| it.any(|mirror| mirror.request_keeps_datatype);
        if operations.iter().any(|it| keeps_datatype(it)) && has_few_good_handles() {
            die("a persistent request was freed while it was sending a derived datatype from a \
                 view or a spilled array, which is not safe under MPICH 4.0; call MPI_Wait first");
        }
        pending::adopt(request, operations);
        arguments.store(0, abi().request_null, !abi().has_int_handles);
        0
    }
}

fn each_mirror(request: usize, mut work: impl FnMut(&mut Mirror)) {
    pending::persistent(request).for_each(|operation| operation.each(&mut work));
}
