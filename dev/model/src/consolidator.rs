//! One consolidation (rule 17).

use cairn_core::ObjectKind;
use cairn_ledger::{Command, Role};

use crate::{
    Fence, Rule,
    book::{CONSOLIDATOR, Life, Listing, first_slot},
    chunks::Slots,
    state::State,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Consolidator {
    pub inputs: Slots,
    output: Slots,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    PinAndMerge,
    Swap,
}

pub fn steps(state: &State, index: usize, add: &mut impl FnMut(Step)) {
    match state.life(CONSOLIDATOR + index) {
        Life::Unborn => add(Step::PinAndMerge),
        Life::Open => add(Step::Swap),
        Life::Closed | Life::Settled => {}
    }
}

pub fn take(state: &mut State, fence: &Fence, index: usize, step: Step) -> Option<()> {
    let actor = CONSOLIDATOR + index;
    match step {
        Step::PinAndMerge => {
            let book = state.book.change();
            let writer = book.open(actor, Role::Maintenance)?.writer;
            let view = Listing::of(&*book.view(Command::Pin { writer, snapshots: false })?);
            let kept = if fence.keeps(Rule::KeepCondemnedEntries) { view.live } else { view.offered() };
            state.consolidators[index] =
                Consolidator { inputs: view.segments, output: state.indexed(view) & kept };
        }
        Step::Swap => {
            let (Consolidator { inputs, output }, slot) =
                (std::mem::take(&mut state.consolidators[index]), first_slot(actor));
            let inputs =
                if fence.keeps(Rule::SwapExactInputs) { inputs } else { state.summary().listing.segments };
            state.lists[slot] = output;
            let book = state.book.change();
            let (writer, inputs) = (book.writer(actor), book.ids(ObjectKind::Segment, inputs));
            book.submit(Command::Swap { writer, inputs, outputs: book.batch(0, 1 << slot).segments })?;
            book.submit(Command::Close(writer))?;
        }
    }
    Some(())
}
