//! What becomes of old arrays: whose groups they get, with which attributes, and in which order.
#![allow(clippy::unwrap_used)]

use saltpan_legacy::{Converted, NewGroup, OldArray, Scope, convert};
use saltpan_proto::Access;
use serde_json::{Value, json};

const PROJECT: u32 = 50;

fn array(name: &str, attrs: impl ToString) -> OldArray {
    let access = Access { owner: 1, group: 1, mode: 0o644 };
    OldArray {
        name: name.into(),
        shape: vec![2],
        attrs: attrs.to_string(),
        access,
        member_of: vec![],
    }
}

/// A variable that was written to `home`, and carries an attribute `run` for each of some groups.
fn variable(
    name: &str,
    (home, group, position): (&str, &str, u64),
    runs: &[(&str, u32)],
) -> OldArray {
    let copies =
        runs.iter().map(|(path, run)| format!(r#""{path}": {{"attrs": {{"run": {run}}}}}"#));
    let groups = Vec::from_iter(copies).join(", ");
    let layout = format!(
        r#""position": {position}, "home": "{home}", "group": "{group}", "groups": {{{groups}}}"#
    );
    array(name, format!(r#"{{"_SALTPAN": {{{layout}}}}}"#))
}

fn of(owner: u32, group: u32, mode: u16, array: OldArray) -> OldArray {
    OldArray { access: Access { owner, group, mode }, ..array }
}

fn whole(arrays: &[OldArray]) -> Converted {
    convert(arrays, &Scope::WHOLE, &[9]).unwrap()
}

fn group<'a>(converted: &'a Converted, name: &str) -> &'a NewGroup {
    converted.groups.iter().find(|it| it.name == name).unwrap()
}

fn run_of(converted: &Converted, name: &str) -> Option<u64> {
    serde_json::from_str::<Value>(&group(converted, name).attrs).unwrap()["run"].as_u64()
}

fn set_aside(converted: &Converted, at: usize) -> Value {
    let storage = &converted.arrays[at].as_ref().unwrap().storage;
    serde_json::from_str::<Value>(storage).unwrap_or_default()["set_aside"].take()
}

#[test]
fn the_reserved_keys_become_fields_and_all_other_text_stays_as_it_is() {
    let own =
        r#""z": 1.10, "\ud800": 123456789012345678901234567890, "a": {"$numpy": ["float", "nan"]}"#;
    let layout = r#"{"group": "", "groups": {"": {"attrs": {"b": 1e400, "a": 2}, "dims": {"x": 2}}}, "storage": {"chunks": [1]}}"#;
    let converted = whole(&[array(
        "d/v",
        format!(r#"{{"_ARRAY_DIMENSIONS": ["x"], {own}, "_SALTPAN": {layout}}}"#),
    )]);
    let (new, group) = (converted.arrays[0].as_ref().unwrap(), group(&converted, "d"));
    assert_eq!((&new.attrs, &new.dims), (&format!("{{{own}}}"), &Some(vec!["x".into()])));
    assert_eq!(new.storage, r#"{"chunks": [1]}"#);
    assert_eq!([&group.attrs, &group.layout], [r#"{"b": 1e400, "a": 2}"#, r#"{"dims": {"x": 2}}"#]);
    assert!(converted.notes.is_empty());
}

#[test]
fn no_attributes_stop_it_and_none_are_lost() {
    let deep = format!("{}{}", "[".repeat(100_000), "]".repeat(100_000));
    for text in ["", "[]", "{", &format!(r#"{{"a": {deep}}}"#)] {
        assert_eq!(whole(&[array("d/v", text)]).arrays[0].as_ref().unwrap().attrs, text);
    }
    let odd = [
        ("_ARRAY_DIMENSIONS", "[[]]"),
        ("_ARRAY_DIMENSIONS", r#"["x", "y"]"#),
        ("_SALTPAN", &deep),
        ("_SALTPAN", r#"{"groups": [""]}"#),
    ];
    for (key, value) in odd {
        let converted = whole(&[array("d/v", format!(r#"{{"{key}": {value}}}"#))]);
        assert_eq!((set_aside(&converted, 0), converted.notes.len()), (json!({key: value}), 1));
    }
    // No group can have these names.
    let long = "g".repeat(5000);
    let converted =
        whole(&[variable("d/v", ("d", "", 0), &[("", 1), (&long, 2), ("v/g", 3), ("../x", 4)])]);
    assert_eq!(
        (converted.groups.len(), set_aside(&converted, 0).as_object().unwrap().len()),
        (1, 3)
    );
}

#[test]
fn a_group_gets_the_copy_that_readers_got_and_the_others_stay_with_their_arrays() {
    let arrays = [
        variable("d/first", ("d", "", 0), &[("", 1), ("g", 1), ("bare", 1)]),
        variable("d/last", ("d", "", 1), &[("", 2), ("bare", 2)]),
        variable("d/moved_in", ("other", "", 9), &[("", 3)]),
        variable("d/g/own", ("d", "g", 2), &[("g", 4)]),
    ];
    for root in ["d", "renamed"] {
        let arrays =
            arrays.clone().map(|it| OldArray { name: it.name.replacen('d', root, 1), ..it });
        let converted = whole(&arrays);
        let runs = ["", "/g", "/bare"].map(|path| run_of(&converted, &format!("{root}{path}")));
        assert_eq!(runs, [2, 4, 2].map(Some));
        assert_eq!(set_aside(&converted, 1), Value::Null);
        assert_eq!(set_aside(&converted, 2), json!({"/": r#"{"run": 3}"#}));
        assert_eq!(converted.notes.len(), 2);
    }
}

#[test]
fn a_subgroups_copies_are_ranked_among_all_of_its_dataset() {
    let converted = whole(&[
        variable("d/g/from_root", ("d", "", 1), &[("", 1)]),
        variable("d/g/from_afar", ("other", "", 2), &[("", 2)]),
        variable("d/v", ("d", "", 0), &[("", 1)]),
    ]);
    assert_eq!(run_of(&converted, "d/g"), Some(1));
}

#[test]
fn a_group_is_disputed_if_it_read_differently_by_which_name_was_opened() {
    let arrays = [
        variable("p/g/x", ("foreign", "", 0), &[("", 1)]),
        variable("p/g/b", ("native", "", 1), &[("", 2)]),
        variable("p/h/y", ("foreign", "", 1), &[("", 1)]),
    ];
    assert_eq!(Vec::from_iter(whole(&arrays).disputed.into_keys()), ["p/g"]);
    assert!(whole(&arrays[..2]).disputed.is_empty());
    let [x, b, y] = arrays;
    assert!(
        whole(&[x, b, of(2, 2, 0o644, y)]).disputed.is_empty(),
        "nobody can open a shared folder"
    );

    let outer = variable("d/v", ("d", "", 0), &[("g/bare", 1)]);
    let inner = variable("d/g/w", ("d/g", "", 0), &[("bare", 2)]);
    assert_eq!(Vec::from_iter(whole(&[outer, inner]).disputed.into_keys()), ["d/g/bare"]);
}

#[test]
fn children_keep_their_order_and_markers_go() {
    let marker = OldArray {
        shape: vec![0],
        ..variable("d/empty/.group", ("d", "empty", 3), &[("empty", 5)])
    };
    let converted = whole(&[
        array("d/added", "{}"),
        variable("d/b", ("d", "", 1), &[]),
        marker,
        variable("d/z", ("d", "", 0), &[("y", 1), ("x", 1)]),
    ]);
    let positions = converted.arrays.iter().map(|it| it.as_ref().map(|it| it.position));
    assert_eq!(Vec::from_iter(positions), [Some(2), Some(1), None, Some(0)]);
    assert_eq!(["d/y", "d/x", "d/empty"].map(|name| group(&converted, name).position), [3, 4, 5]);
    assert_eq!(run_of(&converted, "d/empty"), Some(5));
}

#[test]
fn a_group_is_its_owners_or_their_unix_groups_or_else_a_folder() {
    let access_with = |first: (u32, u16), other: OldArray| {
        let converted = whole(&[of(1, first.0, first.1, array("d/a", "{}")), other]);
        let NewGroup { access: Access { owner, group, mode }, unsettled, .. } =
            *group(&converted, "d");
        assert_eq!((unsettled, converted.notes.len()), (mode == 0o1777, usize::from(unsettled)));
        (owner, group, mode)
    };
    let other = |owner, group, mode| of(owner, group, mode, array("d/b", "{}"));
    let (shared, folder) = ((PROJECT, 0o664), (0, 0, 0o1777));
    assert_eq!(access_with((1, 0o600), other(1, 1, 0o600)), (1, 1, 0o700));
    assert_eq!(access_with(shared, other(1, 1, 0o644)), (1, PROJECT, 0o755));
    assert_eq!(access_with(shared, other(1, PROJECT, 0o664)), (1, PROJECT, 0o775));
    assert_eq!(access_with(shared, other(2, PROJECT, 0o664)), (1, PROJECT, 0o775));
    assert_eq!(access_with((1, 0o666), other(2, 2, 0o666)), (1, 2, 0o777));
    assert_eq!(access_with((1, 0o644), other(2, 2, 0o644)), folder);

    // Trust must be mutual, so nothing that a stranger sets gives them a group, nor an operator's.
    let joins = |mode| of(2, 2, mode, array("d/b", json!({"_SALTPAN": {"joins": [1]}})));
    assert_eq!(access_with(shared, joins(0o666)), folder);
    assert_eq!(access_with((1, 0o644), other(9, 9, 0o644)), folder);
    let member = OldArray { member_of: vec![PROJECT], ..joins(0o644) };
    assert_eq!(access_with(shared, member), (1, PROJECT, 0o775));
}

#[test]
fn among_strangers_attributes_count_only_if_nobody_has_others() {
    let own = variable("d/v", ("d", "", 0), &[("", 1), ("bare", 1), ("theirs", 1)]);
    let converted = whole(&[own.clone(), of(2, 2, 0o644, array("d/theirs/x", "{}"))]);
    assert_eq!(
        ["d", "d/bare", "d/theirs"].map(|it| run_of(&converted, it)),
        [Some(1), Some(1), None]
    );
    assert_eq!(["d/bare", "d/theirs"].map(|it| group(&converted, it).access.owner), [1, 2]);

    let forged = of(2, 2, 0o644, variable("d/x", ("d", "", 9), &[("", 2), ("bare", 2)]));
    let converted = whole(&[own, forged]);
    assert_eq!(["d", "d/bare"].map(|it| run_of(&converted, it)), [None, None]);
    assert_eq!(set_aside(&converted, 0)["/"], r#"{"run": 1}"#);
}

#[test]
fn a_snapshot_has_the_groups_that_it_was_taken_of_and_says_where_that_is_unknown() {
    let arrays = [variable("p/d/v", ("p/d", "", 0), &[("", 1)])];
    let groups = |depth, lacking: &[&str]| {
        let scope = Scope { depth, lacking: lacking.iter().map(|&it| it.into()).collect() };
        let Converted { groups, ancestors, .. } = convert(&arrays, &scope, &[]).unwrap();
        assert!(ancestors.iter().all(|it| it.attrs == "{}") && ancestors.len() + groups.len() == 2);
        Vec::from_iter(
            groups.iter().map(|it| it.name.clone() + if it.uncertain { "?" } else { "" }),
        )
    };
    assert_eq!(groups(Some(0), &[]), ["p", "p/d"]);
    assert_eq!(groups(Some(2), &[]), ["p/d"]);
    assert!(groups(Some(3), &[]).is_empty());
    assert_eq!(groups(None, &[]), ["p?", "p/d?"]);
    assert_eq!(groups(None, &["p/d/purged"]), ["p?", "p/d"]);
}

#[test]
fn a_name_cannot_be_both() {
    let refusal =
        convert(&[array("a", ""), array("a.b", ""), array("a/b/c", "")], &Scope::WHOLE, &[]);
    assert!(refusal.unwrap_err().to_string().ends_with(r#"both: "a""#));
}
