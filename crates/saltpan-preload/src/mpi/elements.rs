//! Reads from a datatype's constructors which built-in elements it has. MPI's own count of elements
//! would not do: MPICH divides by zero if they have one size but several kinds.

use super::library::{Datatype, OwnType};
use super::places::{envelope, is_built_in, read_contents};

/// A built-in type with no gaps that has the size of every element, if there is one.
pub fn common_element(datatype: &Datatype) -> Option<Datatype> {
    let (blocks, _references) = blocks(datatype)?;
    let mut elements = blocks.iter().map(|(_, inner)| common_element(inner));
    let Some(first) = elements.next() else {
        return (is_built_in(datatype.handle) && !datatype.has_gaps(2)).then_some(*datatype);
    };
    first.filter(|first| elements.all(|it| it.is_some_and(|it| it.size == first.size)))
}

/// The end of the element that has the last of so many packed bytes, of which there are some. A
/// built-in pair, such as `MPI_DOUBLE_INT`, is one element.
pub fn end_of_element(datatype: &Datatype, bytes: usize) -> usize {
    let end_of_item = bytes.next_multiple_of(datatype.size);
    let Some((blocks, _references)) = blocks(datatype) else { return end_of_item };
    let mut start = end_of_item - datatype.size;
    for (count, inner) in &blocks {
        if bytes <= start + count * inner.size {
            return start + end_of_element(inner, bytes - start);
        }
        start += count * inner.size;
    }
    end_of_item
}

/// How many items of which types it has, in their order. A predefined type has none.
type Blocks = Vec<(usize, Datatype)>;

/// The blocks, and the references that keep their types alive.
fn blocks(datatype: &Datatype) -> Option<(Blocks, Vec<OwnType>)> {
    let counts @ [.., types] = envelope(datatype.handle)?;
    if types == 0 {
        return Some((Vec::new(), Vec::new()));
    }
    let contents = read_contents(datatype.handle, counts)?;
    let inner: Vec<_> = contents.handles.into_iter().map(Datatype::of).collect::<Option<_>>()?;
    let mut blocks = match inner[..] {
        [only] => vec![(datatype.size.checked_div(only.size)?, only)],
        // A struct's numbers begin with its count and its blocks' lengths.
        _ => contents.numbers.iter().skip(1).map(|&length| length as usize).zip(inner).collect(),
    };
    blocks.retain(|(count, inner)| *count > 0 && inner.size > 0);
    (!blocks.is_empty()).then_some((blocks, contents.references))
}
