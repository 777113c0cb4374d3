//! Incremental Gauss-Jordan elimination over GF(2) that records which inputs each row is the sum of.

use fixedbitset::FixedBitSet;

struct Row {
    columns: FixedBitSet,
    /// Indices into [`Basis::tags`].
    inputs: FixedBitSet,
}

impl Row {
    fn add_row(&mut self, other: &Row) {
        self.columns ^= &other.columns;
        self.inputs ^= &other.inputs;
    }

    fn is_unit(&self) -> bool {
        self.columns.minimum() == self.columns.maximum()
    }
}

/// A matrix in reduced row echelon form: the pivot column of a row is set in no other row.
pub(super) struct Basis {
    rows: Vec<Row>,
    /// The tag of the input that created each row.
    tags: Vec<usize>,
    row_by_pivot: Vec<Option<usize>>,
    /// Rows with a single column. They never change again.
    unit_rows: Vec<usize>,
}

impl Basis {
    pub(super) fn new(column_count: usize) -> Self {
        Self {
            rows: Vec::new(),
            tags: Vec::new(),
            row_by_pivot: vec![None; column_count],
            unit_rows: Vec::new(),
        }
    }

    /// Inserts the vector with the given distinct `columns`. If it is dependent, returns instead the tags of
    /// the earlier inputs whose sum it is.
    pub(super) fn insert_vector(
        &mut self,
        tag: usize,
        columns: impl Iterator<Item = usize>,
    ) -> Option<Vec<usize>> {
        let empty = FixedBitSet::with_capacity(self.row_by_pivot.len());
        let mut row = Row { columns: empty.clone(), inputs: empty };
        for column in columns {
            row.columns.toggle(column);
            if let Some(pivot_row) = self.row_by_pivot[column] {
                row.add_row(&self.rows[pivot_row]);
            }
        }
        let Some(pivot) = row.columns.minimum() else { return Some(self.list_tags(&row)) };
        row.inputs.insert(self.rows.len());
        for (index, other) in
            self.rows.iter_mut().enumerate().filter(|(_, other)| other.columns.contains(pivot))
        {
            other.add_row(&row);
            self.unit_rows.extend(other.is_unit().then_some(index));
        }
        self.unit_rows.extend(row.is_unit().then_some(self.rows.len()));
        self.row_by_pivot[pivot] = Some(self.rows.len());
        self.rows.push(row);
        self.tags.push(tag);
        None
    }

    pub(super) fn get_unit_count(&self) -> usize {
        self.unit_rows.len()
    }

    /// Returns each determined column with the tags of the inputs whose sum it is, shortest sum first.
    pub(super) fn list_units(&self) -> impl Iterator<Item = (usize, Vec<usize>)> {
        let mut rows: Vec<&Row> = self.unit_rows.iter().map(|&index| &self.rows[index]).collect();
        rows.sort_by_cached_key(|row| row.inputs.count_ones(..));
        rows.into_iter()
            .map(|row| (row.columns.minimum().expect("a unit row has a column"), self.list_tags(row)))
    }

    fn list_tags(&self, row: &Row) -> Vec<usize> {
        row.inputs.ones().map(|index| self.tags[index]).collect()
    }
}
