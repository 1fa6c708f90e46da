//! Reads rows of a chunked array.

use crate::addressing::{Addressing, Spacing};
use crate::chunks::{Chunks, RecentChunks};
use crate::operators::GROUP_LENGTH;
use crate::program::{Array, Number};
use anyhow::{Result, ensure};

/// `length` positions of the iteration space, starting at `position`, along the row axis.
pub struct Row<'a> {
    pub position: &'a [usize],
    pub length: usize,
}

pub struct Reader<'a> {
    array: &'a Array,
    addressing: Addressing<'a>,
    pub chunks: Chunks<'a>,
    /// The bits of the value that the previous call broadcast, and how often.
    broadcast: (u64, usize),
}

impl<'a> Reader<'a> {
    pub fn new(array: &'a Array, row_axis: usize) -> Result<Self> {
        let addressing = Addressing::new(array, row_axis)?;
        Ok(Self { array, addressing, chunks: Chunks::new(array), broadcast: (0, 0) })
    }

    /// `buffer` holds whole groups, and is unchanged since the previous call.
    pub fn read_row(
        &mut self,
        row: &Row<'_>,
        buffer: &mut [f64],
        recent_chunks: &mut RecentChunks<'a>,
    ) -> Result<()> {
        let is_broadcast = self.addressing.is_broadcast();
        let values = &mut buffer[..if is_broadcast { 1 } else { row.length }];
        self.read_runs(row.position, values, recent_chunks)?;
        let Array { dtype, fill_value, missing_values, unwritten_value, .. } = self.array;
        if let Some(Number(marker)) = unwritten_value {
            ensure!(
                !values.contains(marker),
                "an integer variable without _FillValue contains NetCDF's default fill value \
                 {marker}, which marks unwritten data; open it with mask_and_scale=False, and \
                 mask that value with .where()"
            );
        }
        dtype.check_decoded(values, |value| {
            value == fill_value.0 || missing_values.iter().any(|marker| marker.0 == value)
        })?;
        let value = values[0];
        if is_broadcast && self.broadcast != (value.to_bits(), row.length) {
            self.broadcast = (value.to_bits(), row.length);
            buffer.as_chunks_mut().0[..row.length.div_ceil(GROUP_LENGTH)]
                .fill([value; GROUP_LENGTH]);
        }
        Ok(())
    }

    fn read_runs(
        &mut self,
        position: &[usize],
        mut values: &mut [f64],
        recent_chunks: &mut RecentChunks<'a>,
    ) -> Result<()> {
        let dtype = self.array.dtype;
        let element_size = dtype.get_size();
        let (head, pattern) = self.addressing.locate_row(position, values.len());
        for run in &pattern.runs {
            let values = values.split_off_mut(..run.length).expect("the runs cover the row");
            let (chunk, base) =
                (head.chunk + run.first.chunk, head.element * run.first.chunk_length);
            let elements = base + run.extent.start..base + run.extent.end;
            let Some((bytes, first_element)) =
                self.chunks.load_elements(chunk, elements, recent_chunks)?
            else {
                values.fill(self.array.fill_value.0);
                continue;
            };
            let base = base.wrapping_sub(first_element);
            let start = base.wrapping_add(run.first.element);
            match run.spacing {
                Spacing::Even(1) => dtype.decode_run(&bytes[start * element_size..], values),
                Spacing::Even(step) => {
                    let indexes = (0..).map(|index: isize| start.wrapping_add_signed(index * step));
                    dtype.decode_scattered(bytes, indexes, values);
                }
                Spacing::Listed(index) => {
                    let indexes =
                        pattern.elements[index..].iter().map(|element| base.wrapping_add(*element));
                    dtype.decode_scattered(bytes, indexes, values);
                }
            }
        }
        Ok(())
    }
}
