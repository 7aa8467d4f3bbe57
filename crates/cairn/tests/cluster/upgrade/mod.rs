//! What other releases wrote: earlier ones, whose data must open, and later ones, whose data must be left alone.

mod later;
mod released;
