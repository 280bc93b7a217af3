//! As much of x86-64's encoding as it takes to move the instructions with which functions begin.

pub const JUMP_BYTES: usize = 5;
const JUMP: u8 = 0xE9;

/// `None` if it is too far.
pub fn jump(from: usize, to: usize) -> Option<Vec<u8>> {
    let distance = i32::try_from(to.wrapping_sub(from + JUMP_BYTES) as isize).ok()?;
    Some([&[JUMP][..], &distance.to_le_bytes()].concat())
}

pub fn far_jump(to: usize) -> Vec<u8> {
    [&[0xFF, 0x25, 0, 0, 0, 0][..], &to.to_le_bytes()].concat()
}

/// Code for the address `to` that does what a function does, and runs none of the bytes that a jump at
/// its start would replace. `None` if one of their instructions is unknown.
///
/// # Safety
/// There must be a function at that address.
pub unsafe fn moved(function: usize, to: usize) -> Option<Vec<u8>> {
    if !cfg!(target_arch = "x86_64") {
        return None;
    }
    let mut code = Vec::new();
    while code.len() < JUMP_BYTES {
        // SAFETY: no earlier instruction has left the function, and only this one's bytes are read.
        let byte = |at: usize| unsafe { *((function + code.len() + at) as *const u8) };
        let (len, distance_at) = decode(byte)?;
        let mut instruction: Vec<_> = (0..len).map(byte).collect();
        if let Some(at) = distance_at {
            let field = instruction[at..].first_chunk_mut()?;
            let distance = i32::from_le_bytes(*field) as isize + function.wrapping_sub(to) as isize;
            *field = i32::try_from(distance).ok()?.to_le_bytes();
        }
        code.extend(instruction);
    }
    code.extend(jump(to + code.len(), function + code.len())?);
    Some(code)
}

/// An instruction's length, and where it has a distance from its own end.
fn decode(byte: impl Fn(usize) -> u8) -> Option<(usize, Option<usize>)> {
    let at = usize::from(byte(0) & 0xF0 == 0x40);
    let immediate = match byte(at) {
        // `endbr64`, `push` and `jmp`.
        0xF3 if (0..4).map(&byte).eq([0xF3, 0x0F, 0x1E, 0xFA]) => return Some((4, None)),
        0x50..=0x57 => return Some((at + 1, None)),
        JUMP if at == 0 => return Some((JUMP_BYTES, Some(1))),
        // `mov`, `lea`, `xor`, `cmp` and `test`, then arithmetic with a constant.
        0x63 | 0x89 | 0x8B | 0x8D | 0x31 | 0x33 | 0x39 | 0x3B | 0x85 => 0,
        0x80 | 0x83 => 1,
        0x81 => 4,
        _ => return None,
    };
    let (mode, operand) = (byte(at + 1) >> 6, byte(at + 1) & 7);
    let has_index = mode != 3 && operand == 4;
    let base = if has_index { byte(at + 2) & 7 } else { operand };
    let displacement = match (mode, base) {
        (0, 5) | (2, _) => 4,
        (1, _) => 1,
        _ => 0,
    };
    let start = at + 2 + usize::from(has_index);
    Some((start + displacement + immediate, (mode == 0 && operand == 5).then_some(start)))
}
