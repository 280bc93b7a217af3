//! Compares the tags of the types that nodes store and send with those in `schema.lock`.

use std::collections::BTreeMap;
use std::path::Path;
use std::{env, fs};

use quote::ToTokens;
use syn::visit::Visit;
use syn::{Attribute, Fields, ItemEnum, ItemMod, ItemStruct};

const CRATES: [&str; 5] = ["consensus", "directory", "engine", "gateway", "proto"];
/// These are only between a program and its node.
const LOCAL: [&str; 2] = ["proto/local", "proto/preload"];
const UPDATE: &str = "UPDATE_SCHEMA=1 cargo test -p saltpan-proto --test schema";
const HEADING: &str = "# Each type that nodes store or send, with its tags. See crates/saltpan-proto/src/schema/mod.rs.";
/// With these a reader could not find a value by its tag, or tell `Some` from `None`.
const UNSUPPORTED: [&str; 5] = ["flatten", "untagged", "(tag=", "Option<Option<", "Option<()>"];

/// For each struct, enum and variant with fields, what has each tag.
type Schema = BTreeMap<String, Vec<String>>;

struct Reader<'a> {
    module: &'a str,
    schema: &'a mut Schema,
}

fn text(tokens: impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}

/// Its `serde` attributes, each after a space.
fn options(attrs: &[Attribute]) -> String {
    let own = attrs.iter().filter(|it| it.path().is_ident("serde"));
    own.map(|it| format!(" {}", text(&it.meta))).collect()
}

fn has(attrs: &[Attribute], name: &str, word: &str) -> bool {
    attrs.iter().any(|it| it.path().is_ident(name) && text(it).contains(word))
}

fn is_encoded(attrs: &[Attribute]) -> bool {
    has(attrs, "derive", "Serialize") || has(attrs, "derive", "Deserialize")
}

/// Leaves out what only the planted release has. That must be last, so that both builds have the same tags.
fn unplanted<'a, T>(
    all: impl IntoIterator<Item = &'a T>,
    attrs: impl Fn(&T) -> &[Attribute],
) -> Vec<&'a T> {
    let (mut all, is_planted) = (Vec::from_iter(all), |it: &&T| has(attrs(it), "cfg", "planted"));
    assert!(all.is_sorted_by_key(is_planted), "a planted field or variant must stay last");
    all.retain(|it| !is_planted(it));
    all
}

fn tags(fields: &Fields) -> Vec<String> {
    let fields = unplanted(fields, |it| &it.attrs);
    let stored = fields.into_iter().filter(|it| !options(&it.attrs).contains("(skip)"));
    let line = |it: &syn::Field| {
        let name = it.ident.as_ref().map_or("_".into(), text);
        format!("{name}: {}{}", text(&it.ty), options(&it.attrs))
    };
    stored.map(line).collect()
}

impl Reader<'_> {
    fn add(&mut self, name: String, attrs: &[Attribute], tags: Vec<String>) {
        let key = format!("{}::{name}{}", self.module, options(attrs));
        assert!(self.schema.insert(key, tags).is_none(), "{} has two of {name}", self.module);
    }
}

impl Visit<'_> for Reader<'_> {
    fn visit_item_mod(&mut self, item: &ItemMod) {
        if !has(&item.attrs, "cfg", "test") {
            syn::visit::visit_item_mod(self, item);
        }
    }

    fn visit_item_struct(&mut self, item: &ItemStruct) {
        if is_encoded(&item.attrs) {
            self.add(text(&item.ident), &item.attrs, tags(&item.fields));
        }
    }

    fn visit_item_enum(&mut self, item: &ItemEnum) {
        if !is_encoded(&item.attrs) {
            return;
        }
        let mut variants = Vec::new();
        for it in unplanted(&item.variants, |it| &it.attrs) {
            let contents = match &it.fields {
                Fields::Named(_) => {
                    self.add(format!("{}::{}", item.ident, it.ident), &[], tags(&it.fields));
                    "{..}".into()
                }
                Fields::Unnamed(_) => {
                    format!(
                        "({})",
                        Vec::from_iter(it.fields.iter().map(|it| text(&it.ty))).join(",")
                    )
                }
                Fields::Unit => String::new(),
            };
            variants.push(format!("{}{contents}{}", it.ident, options(&it.attrs)));
        }
        self.add(text(&item.ident), &item.attrs, variants);
    }
}

fn read_source(module: &str, source: &str, schema: &mut Schema) {
    Reader { module, schema }.visit_file(&syn::parse_file(source).expect("it is Rust"));
}

fn read_folder(module: &str, folder: &Path, schema: &mut Schema) {
    for entry in fs::read_dir(folder).expect("it is a folder") {
        let path = entry.expect("it can be listed").path();
        let name = path.file_stem().expect("it has a name").to_string_lossy();
        let inner = if name == "mod" { module.into() } else { format!("{module}/{name}") };
        if LOCAL.contains(&&*inner) || inner == "proto/schema" || name.ends_with("tests") {
            continue;
        } else if path.is_dir() {
            read_folder(&inner, &path, schema);
        } else if path.extension().is_some_and(|it| it == "rs") {
            read_source(&inner, &fs::read_to_string(path).expect("it is text"), schema);
        }
    }
}

fn print(schema: &Schema) -> String {
    let block = |(name, tags): (&String, &Vec<String>)| {
        let lines = tags.iter().enumerate().map(|(tag, it)| format!("  {tag} {it}\n"));
        format!("\n{name}\n{}", lines.collect::<String>())
    };
    format!("{HEADING}\n{}", schema.iter().map(block).collect::<String>())
}

fn parse(lock: &str) -> Schema {
    let block = |block: &str| {
        let mut lines = block.lines();
        let name = lines.next()?.into();
        Some((name, lines.filter_map(|it| Some(it.trim().split_once(' ')?.1.into())).collect()))
    };
    lock.split("\n\n").skip(1).filter_map(block).collect()
}

/// The changes by which `new` might misread what `old` wrote.
fn breaks(old: &Schema, new: &Schema) -> Vec<String> {
    let mut found = Vec::new();
    for (name, before) in old {
        let Some(now) = new.get(name) else {
            found.push(format!("{name} is gone, or has moved"));
            continue;
        };
        let has_default = |it: &str| [it, name].iter().any(|it| it.contains("serde(default"));
        for tag in 0..before.len().max(now.len()) {
            found.push(match (before.get(tag), now.get(tag)) {
                (Some(was), Some(is)) if was == is => continue,
                (Some(_), Some(is)) if is.contains(": Retired") && has_default(is) => continue,
                (Some(was), Some(is)) => format!("tag {tag} of {name} was `{was}`, and is `{is}`"),
                (Some(was), None) => format!("tag {tag} of {name}, `{was}`, is gone"),
                (None, Some(is)) if is.contains(": ") && !has_default(is) => {
                    format!("the new field `{is}` of {name} needs #[serde(default)]")
                }
                (None, _) => continue,
            });
        }
    }
    found
}

#[test]
fn every_tag_keeps_its_meaning() {
    let (root, mut schema) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."), Schema::new());
    for name in CRATES {
        read_folder(name, &root.join(format!("crates/saltpan-{name}/src")), &mut schema);
    }
    let (path, now) = (root.join("schema.lock"), print(&schema));
    for line in now.lines() {
        assert!(!UNSUPPORTED.iter().any(|it| line.contains(it)), "`{line}` cannot be encoded");
    }
    let (locked, update) =
        (fs::read_to_string(&path).unwrap_or_default(), env::var("UPDATE_SCHEMA"));
    let broken = breaks(&parse(&locked), &schema);
    assert!(
        broken.is_empty() || update.as_deref() == Ok("force"),
        "{}\nIf these only have other names, or no release has had them, use UPDATE_SCHEMA=force.",
        broken.join("\n")
    );
    match update {
        Ok(_) => fs::write(path, now).expect("it can be written"),
        Err(_) => assert!(locked == now, "the schema has grown; record that with `{UPDATE}`"),
    }
}

#[test]
fn a_tag_that_is_renumbered_or_reused_is_found() {
    let schema_of = |fields: &str, variants: &str| {
        let (derive, mut schema) = ("#[derive(Serialize)]", Schema::new());
        let source = format!("{derive} struct S {{ {fields} }} {derive} enum E {{ {variants} }}");
        read_source("m", &source, &mut schema);
        parse(&print(&schema))
    };
    let (fields, variants) = ("a: u8, b: u8", "A, B { c: u8 }");
    for (new_fields, new_variants, is_sound) in [
        (fields, variants, true),
        ("a: u8, #[serde(skip)] s: u8, b: u8, #[serde(default)] c: u8", "A, B { c: u8 }, C", true),
        ("#[serde(default)] a: Retired, b: u8", variants, true),
        ("b: u8, a: u8", variants, false),
        ("b: u8", variants, false),
        ("a: u8", variants, false),
        ("a: u8, #[serde(default)] c: u8", variants, false),
        ("a: u8, b: String", variants, false),
        ("a: u8, b: u8, c: u8", variants, false),
        (fields, "A, C, B { c: u8 }", false),
        (fields, "A, B { d: u8, c: u8 }", false),
    ] {
        let found = breaks(&schema_of(fields, variants), &schema_of(new_fields, new_variants));
        assert_eq!(found.is_empty(), is_sound, "{new_fields}; {new_variants}: {found:?}");
    }
}
