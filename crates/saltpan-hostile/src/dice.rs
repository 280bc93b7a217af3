//! Seeded draws that favour the sizes at which things break.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

pub struct Dice(Xoshiro256PlusPlus);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn bits(&mut self) -> u64 {
        self.0.next_u64()
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        self.bits() % bound.max(1)
    }

    pub fn one_in(&mut self, count: u64) -> bool {
        self.below(count) == 0
    }

    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.below(items.len() as u64) as usize].clone()
    }

    /// From `least` to `most`, with every order of magnitude as likely as any other. Half of the
    /// draws are powers of two, because the costliest call that passes a limit is the one on it.
    pub fn size(&mut self, least: u64, most: u64) -> u64 {
        let (low, high) = (least.max(1).ilog2(), most.ilog2());
        let power = 1 << (u64::from(low) + self.below(u64::from(high - low) + 1));
        let extra = if self.one_in(2) { 0 } else { self.below(power) };
        (power + extra).clamp(least, most)
    }

    /// Any number, but mostly one at which arithmetic overflows.
    pub fn extreme(&mut self) -> u64 {
        let power = 1u64 << self.pick(&[0, 12, 20, 31, 32, 40, 59, 60, 62, 63]);
        let (small, any) = (self.below(8), self.bits());
        self.pick(&[0, 1, small, small, power - 1, power, power + 1, u64::MAX - small, any])
    }

    /// Bytes that do not compress.
    pub fn noise(&mut self, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        self.0.fill_bytes(&mut bytes);
        bytes
    }
}
