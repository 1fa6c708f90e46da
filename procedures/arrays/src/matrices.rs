//! Factorizations of a matrix that has at least as many rows as columns. All are in C order.

use nalgebra::DMatrix;
use serde::Deserialize;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Factors {
    /// Of the reduced QR decomposition.
    Q,
    R,
    /// The rows of U, the decreasing singular values, and the rows of the transposed V.
    Svd,
}

impl Factors {
    /// All results are NaN if an element is not finite.
    pub fn append_results(self, elements: &[f64], column_count: usize, results: &mut Vec<f64>) {
        let row_count = elements.len() / column_count;
        if !elements.iter().all(|element| element.is_finite()) {
            let result_rows = match self {
                Self::Q => row_count,
                Self::R => column_count,
                Self::Svd => row_count + 1 + column_count,
            };
            return results.resize(results.len() + result_rows * column_count, f64::NAN);
        }
        // A power of two keeps the squares in range, and changes no digit.
        let maximum = elements.iter().fold(f64::MIN_POSITIVE, |maximum, x| x.abs().max(maximum));
        let scale = f64::from_bits(maximum.to_bits() & f64::INFINITY.to_bits());
        let matrix = DMatrix::from_row_slice(row_count, column_count, elements) / scale;
        match self {
            Self::Q => results.extend(matrix.qr().q().transpose().as_slice()),
            Self::R => results.extend((matrix.qr().unpack_r().transpose() * scale).as_slice()),
            Self::Svd => {
                let svd = matrix.svd(true, true);
                results.extend(svd.u.expect("U was requested").transpose().as_slice());
                results.extend((svd.singular_values * scale).as_slice());
                results.extend(svd.v_t.expect("V was requested").transpose().as_slice());
            }
        }
    }
}
