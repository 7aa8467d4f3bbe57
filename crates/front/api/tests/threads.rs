//! A server runs each request as a task that may move between threads. This file compiles only if the operations can.

use std::sync::Arc;

use cairn_api::*;
use cairn_core::Result;

struct Unwatched;

impl restore::Watcher for Unwatched {
    fn begin(&mut self, _: Arc<restore::Progress>, _: Option<u64>) -> Result<()> {
        Ok(())
    }

    fn until_cancelled(&mut self) -> Result<impl Future<Output = ()> + Send> {
        Ok(std::future::pending())
    }
}

fn any<T>() -> T {
    unreachable!("nothing here is run")
}

fn is_send(_: impl Future + Send) {}

/// Checks are left out, and with them fills and recoveries. They block, so each needs a thread of its own anyway.
#[expect(dead_code, reason = "the compiler does the checking")]
fn every_operation_can_move_between_threads(call: &Call) {
    is_send(audit::list(call, &any()));
    is_send(code::show(call));
    is_send(code::plan(call, any()));
    is_send(any::<code::CodePlan>().carry_out(call));
    is_send(diff::compare(call, &any()));
    is_send(dump::Dump::open(call, &any()));
    is_send(any::<dump::Dump>().write_to(&mut Vec::new()));
    is_send(find::find(call, &any()));
    is_send(forget::forget(call, &any()));
    is_send(gc::collect(call, any(), |_, _| {}));
    is_send(holds::add(call, any()));
    is_send(holds::release(call, any()));
    is_send(hosts::list(call));
    is_send(hosts::plan_add(call, any()));
    is_send(any::<hosts::AddPlan>().carry_out(call, any(), any()));
    is_send(hosts::import(call, any(), any(), any()));
    is_send(hosts::rotate(call, any(), any(), any()));
    is_send(hosts::set(call, any(), any()));
    is_send(hosts::revoke(call, any()));
    is_send(hosts::plan_removal(call, any()));
    is_send(any::<hosts::RemovalPlan>().carry_out(call));
    is_send(index::dump(call, |_| Ok(())));
    is_send(jobs::list(call, any(), &any()));
    is_send(jobs::show(call, any(), any()));
    is_send(jobs::window(call, any(), any()));
    is_send(jobs::test(call, any(), &any()));
    is_send(jobs::confirm(call, any(), any()));
    is_send(jobs::dismiss(call, any(), any()));
    is_send(level::show(call));
    is_send(level::change(call, any()));
    is_send(ls::Listing::open(call, &any()));
    is_send(any::<ls::Listing>().next());
    is_send(mirroring::push(call, any(), |_| {}));
    is_send(mirroring::schedule(call, any(), any(), any()));
    is_send(nodes::list(call));
    is_send(nodes::invite(call, any(), any()));
    is_send(nodes::join(any(), any()));
    is_send(nodes::plan_drain(call, any()));
    is_send(any::<nodes::DrainPlan>().carry_out(call));
    is_send(nodes::cancel_drain(call, any()));
    is_send(operators::add(call, any()));
    is_send(operators::list(call));
    is_send(operators::revoke(call, any()));
    is_send(policy::set(call, &any()));
    is_send(policy::clear(call, &any()));
    is_send(restore::restore(call, &any(), Unwatched));
    is_send(running::list(call));
    is_send(running::stop(call, any()));
    is_send(snapshots::list(call, &any()));
    is_send(status::status(call, any()));
    is_send(undelete::list(call, any()));
    is_send(undelete::undelete(call, any()));
}
