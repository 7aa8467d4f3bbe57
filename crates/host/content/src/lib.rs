//! The content of a backup: [`read`] gets the bytes of a changed file, [`cut`] makes chunks and patches of them, and the
//! [`store`] takes those. Each knows only the ones after it in this list, and all tell the [`report`] how they fare.
//!
//! [`stages`] wires them up for one pass. An [`image`] of a guest's disk uses the same stages.

pub mod access;
pub mod cut;
pub mod flaws;
pub mod folder;
pub mod image;
pub mod limit;
pub mod profile;
pub mod read;
pub mod report;
pub mod resume;
pub mod similar_names;
pub mod stages;
pub mod store;
pub mod thin_images;
pub mod totals;
