//! Tables of text for a terminal.

/// Formats `rows` below `titles`, in left-aligned columns.
pub(crate) fn format_table<const COLUMN_COUNT: usize>(
    titles: [&str; COLUMN_COUNT],
    rows: impl Iterator<Item = [String; COLUMN_COUNT]>,
) -> String {
    let rows = Vec::from_iter(std::iter::once(titles.map(str::to_owned)).chain(rows));
    let widths: [usize; COLUMN_COUNT] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let format_row = |row: &[String; COLUMN_COUNT]| {
        let line: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:<width$}  ")).collect();
        format!("{}\n", line.trim_end())
    };
    rows.iter().map(format_row).collect()
}
