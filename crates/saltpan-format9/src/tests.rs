use crate::directory::{Directory, Format8};
use crate::proto::directory::{Applied, Command, Rules};
use crate::proto::{
    ArrayId, ArraySpec, CatalogChange, Edit, Fill, Incarnation, NodeId, Revision, TxnId, User,
    Version, codec,
};

/// One node, whose entries are decided by the rules of format 8.
struct Pool(Directory);

impl Pool {
    fn new() -> Self {
        let mut pool = Self(codec::decode(&codec::encode(&Format8::default())).unwrap());
        pool.apply(Command::Join {
            node: NodeId(0),
            after: Incarnation(0),
            instance: 1,
            address: "node:1".into(),
            domain: "0".into(),
            capacity_bytes: 1 << 30,
            directory_bytes: 1 << 30,
        });
        pool.apply(Command::Ready { node: NodeId(0), incarnation: Incarnation(1) });
        pool
    }

    fn apply(&mut self, command: Command) -> Applied {
        self.0.apply_within(Version(self.0.version.0 + 1), command, u64::MAX).0.unwrap()
    }

    fn change(&mut self, change: CatalogChange) -> ArrayId {
        let sequence = self.0.version.0;
        let txn = TxnId { node: NodeId(0), incarnation: Incarnation(1), sequence };
        let (user, fresh_id) =
            (User { uid: 1, gids: vec![1], operator: false }, ArrayId(100 + sequence));
        assert_eq!(self.apply(Command::Catalog { txn, user, change, fresh_id }), Applied::Done);
        fresh_id
    }

    fn create(&mut self, name: &str) -> ArrayId {
        let spec = ArraySpec {
            name: name.into(),
            shape: vec![8],
            dtype: "'|u1'".into(),
            item_bytes: 1,
            scratch: false,
            attrs: "{}".into(),
            fill: Fill::default(),
            dims: None,
            storage: String::new(),
        };
        self.change(CatalogChange::Create { spec, mode: 0o600 })
    }

    fn replace(&mut self, from: &str, to: &str) {
        let names = vec![(from.into(), to.into())];
        let edits = vec![Edit::Rename { names, replace: true, inherit: false }];
        let revision = Box::new(Revision { edits, ..Revision::default() });
        self.change(CatalogChange::Revise { revision, lengths: Vec::new() });
    }

    fn snapshot(&mut self, name: &str) {
        self.change(CatalogChange::CreateSnapshot { name: name.into(), prefix: String::new() });
    }
}

/// TOL13.
#[test]
fn an_array_that_format_8_saved_under_two_names_gets_one_successor() {
    let mut pool = Pool::new();
    let [old, archived, rewrite] = ["incoming/a", "archive/a", "rewrite"].map(|it| pool.create(it));
    pool.snapshot("2");
    pool.replace("incoming/a", "archive/a");
    pool.snapshot("1");
    pool.replace("rewrite", "archive/a");
    let newcomer = pool.create("incoming/a");
    pool.0.adopt_rules(Rules::Format9);
    let keys = [old, archived, rewrite, newcomer].map(|id| pool.0.arrays.successions.key_of(id));
    assert!(keys[0].is_some());
    assert_eq!(keys, [keys[0], keys[0], keys[0], None]);
}
