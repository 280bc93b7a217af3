//! The baseline: single pages on demand, of which the least recently used one goes.

const NONE: u32 = u32::MAX;

/// A ring of the resident pages, through a head that is numbered after the last page.
pub struct Lru {
    /// Each page's older and newer neighbour.
    links: Vec<[u32; 2]>,
    free_pages: u64,
    pub misses: u64,
}

impl Lru {
    pub fn new(pages: u64, capacity_pages: u64) -> Self {
        let mut links = vec![[NONE; 2]; pages as usize];
        links.push([pages as u32; 2]);
        Self { links, free_pages: capacity_pages, misses: 0 }
    }

    pub fn access(&mut self, page: u32) {
        let head = self.links.len() as u32 - 1;
        if self.links[page as usize][0] != NONE {
            self.unlink(page);
        } else {
            self.misses += 1;
            match self.free_pages {
                0 => self.unlink(self.links[head as usize][1]),
                _ => self.free_pages -= 1,
            }
        }
        let newest = std::mem::replace(&mut self.links[head as usize][0], page);
        self.links[newest as usize][1] = page;
        self.links[page as usize] = [newest, head];
    }

    fn unlink(&mut self, page: u32) {
        let [older, newer] = std::mem::replace(&mut self.links[page as usize], [NONE; 2]);
        self.links[older as usize][1] = newer;
        self.links[newer as usize][0] = older;
    }
}

#[test]
fn the_least_recently_used_page_goes() {
    let mut lru = Lru::new(10, 3);
    let misses = [1, 2, 3, 1, 4, 1, 3, 2].map(|page| {
        lru.access(page);
        lru.misses
    });
    assert_eq!(misses, [1, 2, 3, 3, 4, 4, 4, 5]);
}
