//! Probabilities and counts as natural logarithms, since they range from 2^-65535 to 2^65535.

/// Returns the logarithm of the sum of the values whose logarithms are `terms`.
pub fn sum_logarithms(terms: impl IntoIterator<Item = f64>) -> f64 {
    let terms: Vec<f64> = terms.into_iter().collect();
    let maximum = terms.iter().copied().fold(f64::NEG_INFINITY, f64::max);
    if maximum == f64::NEG_INFINITY {
        return maximum;
    }
    maximum + terms.iter().map(|term| (term - maximum).exp()).sum::<f64>().ln()
}

/// A table of log-factorials.
pub struct Binomials(Vec<f64>);

impl Binomials {
    pub fn new(max_count: usize) -> Self {
        let mut log_factorials = vec![0.0];
        (1..=max_count)
            .for_each(|count| log_factorials.push(log_factorials[count - 1] + (count as f64).ln()));
        Self(log_factorials)
    }

    pub fn get_log_coefficient(&self, total: usize, chosen: usize) -> f64 {
        if chosen > total {
            f64::NEG_INFINITY
        } else {
            self.0[total] - self.0[chosen] - self.0[total - chosen]
        }
    }

    /// Returns ln P(exactly `successes` of `trials` succeed).
    pub fn compute_log_mass(&self, trials: usize, successes: usize, probability: f64) -> f64 {
        let compute_power =
            |base: f64, exponent: usize| if exponent == 0 { 0.0 } else { exponent as f64 * base.ln() };
        self.get_log_coefficient(trials, successes)
            + compute_power(probability, successes)
            + compute_power(1.0 - probability, trials - successes)
    }
}
