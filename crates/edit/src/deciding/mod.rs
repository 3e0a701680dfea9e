//! What a decision on a conflict makes of its files.

pub(crate) mod adopt;
pub(crate) mod agreed_removals;
pub(crate) mod anchors;
pub(crate) mod blend;
pub(crate) mod case;
pub(crate) mod changes_beside;
pub(crate) mod contest;
pub(crate) mod decision;
pub(crate) mod files;
pub(crate) mod first_named;
pub(crate) mod held_versions;
pub(crate) mod kept_side;
pub(crate) mod lines;
pub(crate) mod lines_in_tool;
pub(crate) mod merged_writers;
pub(crate) mod newcomers;
pub(crate) mod remade_files;
pub(crate) mod repeated_lines;
pub(crate) mod replaced_lands;
pub(crate) mod restored;
pub(crate) mod routine;
pub(crate) mod standing;
pub(crate) mod treatment;
