//! The top-level modules of each crate form no import cycle.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use syn::{Item, UseTree};

/// By crate: the modules that are still part of a cycle. Remove names from it, and add none.
const KNOWN_CYCLIC_MODULES: &[(&str, &str)] = &[
    ("farleaf-bench", "request scenario unfinished view workload ycsb"),
    ("farleaf-chaos", "recorder report timeline"),
    ("farleaf-fabric", "fabric link tasks ticket"),
    ("farleaf-membership", "attempt contact identity joiner lease starts veto"),
    ("farleaf-memory", "event_loop leases memory metrics peer redo server waiter"),
    (
        "farleaf-pool",
        "backup_reads commit_marks directory lock lock_list mailbox session table_update",
    ),
    ("farleaf-socket", "acceptor socket"),
    ("farleaf-tree", "context entries key link_queues request"),
];

/// By top-level module: the top-level modules that it imports.
type ImportGraph = BTreeMap<String, BTreeSet<String>>;

fn list_paths(tree: &UseTree) -> Vec<Vec<String>> {
    match tree {
        UseTree::Path(path) => {
            let add_prefix = |suffix| [vec![path.ident.to_string()], suffix].concat();
            list_paths(&path.tree).into_iter().map(add_prefix).collect()
        }
        UseTree::Name(name) => vec![vec![name.ident.to_string()]],
        UseTree::Rename(rename) => vec![vec![rename.ident.to_string()]],
        UseTree::Glob(_) => vec![vec!["*".to_owned()]],
        UseTree::Group(group) => group.items.iter().flat_map(list_paths).collect(),
    }
}

/// Returns the paths that the file at `path` imports outside its functions and inline modules.
fn list_imports(path: &Path) -> Vec<Vec<String>> {
    let items = syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap().items;
    let list_item_paths = |item| match item {
        Item::Use(import) => list_paths(&import.tree),
        _ => Vec::new(),
    };
    items.into_iter().flat_map(list_item_paths).collect()
}

/// Returns the item of the crate root that `import` names in a module with `depth` path segments.
fn find_root_item(import: &[String], depth: usize) -> Option<&String> {
    match import.iter().take_while(|segment| *segment == "super").count() {
        0 if import[0] == "crate" => import.get(1),
        super_count if super_count == depth => import.get(depth),
        _ => None,
    }
}

fn read_import_graph(source_directory: &Path) -> ImportGraph {
    let roots = ["lib.rs", "main.rs"].map(|name| source_directory.join(name));
    // By name: the module from which the crate root exports it.
    let exports: BTreeMap<_, _> = (roots.iter().filter(|root| root.is_file()))
        .flat_map(|root| list_imports(root))
        .map(|path| (path[path.len() - 1].clone(), path[usize::from(path[0] == "self")].clone()))
        .collect();
    let mut graph = ImportGraph::new();
    for entry in walkdir::WalkDir::new(source_directory) {
        let path = entry.unwrap().into_path();
        let module_path = path.strip_prefix(source_directory).unwrap().with_extension("");
        let segments: Vec<_> =
            module_path.iter().filter_map(|it| it.to_str()).filter(|it| *it != "mod").collect();
        if !path.is_file() || roots.contains(&path) || segments.contains(&"tests") {
            continue;
        }
        let imports = list_imports(&path);
        let items = imports.iter().filter_map(|import| find_root_item(import, segments.len()));
        let modules = items.map(|item| exports.get(item).unwrap_or(item));
        let others = modules.filter(|module| *module != segments[0]).cloned();
        graph.entry(segments[0].to_owned()).or_default().extend(others);
    }
    graph
}

/// Returns the modules that import themselves, through any others.
fn list_cyclic_modules(graph: &ImportGraph) -> Vec<&str> {
    let is_cyclic = |module: &&String| {
        let (mut reached, mut pending) = (BTreeSet::new(), vec![*module]);
        while let Some(next) = pending.pop() {
            pending.extend(graph.get(next).into_iter().flatten().filter(|&it| reached.insert(it)));
        }
        reached.contains(module)
    };
    graph.keys().filter(is_cyclic).map(String::as_str).collect()
}

#[test]
fn no_further_module_joins_an_import_cycle() {
    let mut failures = Vec::new();
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap() {
        let entry = entry.unwrap();
        let (name, graph) = (entry.file_name(), read_import_graph(&entry.path().join("src")));
        let known = KNOWN_CYCLIC_MODULES.iter().find(|it| name == it.0).map_or("", |it| it.1);
        let mut modules = list_cyclic_modules(&graph);
        modules.retain(|module| !known.split_whitespace().any(|it| it == *module));
        if !modules.is_empty() {
            failures.push(format!("{}: {}", name.display(), modules.join(" ")));
        }
    }
    assert!(failures.is_empty(), "modules in an import cycle:\n{}", failures.join("\n"));
}

#[test]
fn finds_a_cycle_through_a_submodule_and_an_export() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("second")).unwrap();
    for (name, source) in [
        ("lib.rs", "pub use first::Item;"),
        ("first.rs", "use super::{second::Other, third};"),
        ("second/mod.rs", "use super::third::*;"),
        ("second/inner.rs", "use super::first; use crate::Item;"),
        ("third.rs", "mod tests { use crate::first; }"),
    ] {
        fs::write(directory.path().join(name), source).unwrap();
    }
    assert_eq!(list_cyclic_modules(&read_import_graph(directory.path())), ["first", "second"]);
}
