//! The rules for clients. Every interface builds its operations here.
//!
//! A [`Draft`] gathers changes and decisions, each made against a [`FileView`](ogv_core::FileView), and
//! [`Draft::seal`] signs them. Nothing here opens a file or a socket, reads a clock or draws a random number.

pub mod branch;
mod counting;
mod deciding;
mod drafting;
mod moves;
mod plan;
pub mod predict;
mod text;
mod undoing;

pub use counting::account::{Account, Left, Loss};
pub use counting::decision::Recount;
pub use counting::merged_file::{Miscount, miscounts};
pub use counting::tally::Tally;
pub use deciding::adopt::adopter;
pub use deciding::agreed_removals::{drops_of_removals, forget_dropped};
pub use deciding::case::{Case, Implied, held_name, other_files};
pub use deciding::changes_beside::{changes_beside, first_disturbed};
pub use deciding::contest::{chosen_by, is_written_merge, only_adds};
pub use deciding::decision::Decision;
pub use deciding::held_versions::is_taken_back;
pub use deciding::kept_side::KeptSide;
pub use deciding::lines::{Versions, edits_to_merge, kept_with, lines_needed, versions};
pub use deciding::newcomers::Insertions;
pub use deciding::repeated_lines::shown_text;
pub use deciding::replaced_lands::{REPLACES_LABEL, list_replaced, may_have_twins, replaced_ops};
pub use deciding::routine::{Routine, is_routine_attempt};
pub use deciding::standing::involved;
pub use deciding::treatment::Treatment;
pub use drafting::check::Why;
pub use drafting::draft::{Claiming, Draft};
pub use drafting::notes::note_in;
pub use drafting::on_own_changes::{apply_signed, apply_without, view_after};
pub use drafting::own_key::OwnKey;
pub use drafting::parts::UNDO_LABEL;
pub use drafting::purposes::{Deciding, Findings, Replaces, Targets, Undoing};
pub use drafting::scaffold::{SCAFFOLD_LABEL, without_change};
pub use drafting::seal::{About, Outgoing, Sealed, Signer};
pub use drafting::sparse::{Blank, Sparse};
pub use drafting::split::outgrows_an_edit;
pub use moves::across_files::{LineMoves, Step};
pub use moves::movers::{edits_since, later_writers};
pub use moves::reorder::{check_moves, outlives_a_removal};
pub use plan::decision::Inquiry;
pub use plan::facts::{Fact, Facts, Look, Need, Planning, Related, Stop};
pub use plan::operations::{Work, carriers, deleter, deletes, files_of, id_of, parts_of, work_of};
pub use plan::undo::{Chosen, UndoPlanner};
pub use plan::undos::{SavedUndo, Undos};
pub use text::chunk::{Chunks, is_binary, is_blob, lacks_lines};
pub use text::diff::{Change, diff, diff_lines, substituted};
pub use text::line::{BYTE_ORDER_MARK, is_worded};
pub use text::line_starts::LineStarts;
pub use text::markers::{has_markers, merge_with_markers};
pub use text::merge::{Grain, merge};
pub use text::moved_records::changes_to_merge;
pub use text::renames::{Sketch, likeliest_sources, pair_moves};
pub use undoing::joined_trace::{source_in, trace_joined};
pub use undoing::lost_undo::{held_again, may_be_lost_undos};
pub use undoing::redos::reversals;
pub use undoing::targets::{TARGETS_LABEL, TargetPage, UNDO_KIND};
pub use undoing::undo::{first_writers, lacking_originals, needs_lines, needs_operations};
pub use undoing::undone::{Earlier, Undone};
pub use undoing::unsettled::{Unsettled, left_undone, outlived, settled_anew};
pub use undoing::witnesses::witnesses;
