//! Where an RBD image is, and how to reach its cluster.

use std::{fmt, str::FromStr};

use roxmltree::Node;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::definition::attribute;

/// It holds no key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RbdImage {
    pub(super) pool: String,
    pub(super) namespace: String,
    pub(super) name: String,
    /// It is known once the image has been found, and finds it again after a rename.
    #[serde(default)]
    pub(super) id: Option<String>,
    user: Option<String>,
    conf: Option<String>,
    /// Each with its port, or else with 0.
    monitors: Vec<(String, String)>,
    /// The UUID of libvirt's secret with the user's key.
    pub(super) secret: Option<String>,
}

impl RbdImage {
    fn at(path: &str) -> Option<Self> {
        let (pool, namespace, name) = match Vec::from_iter(path.split('/'))[..] {
            [pool, name] => (pool, "", name),
            [pool, namespace, name] => (pool, namespace, name),
            _ => return None,
        };
        let is_plain =
            !pool.is_empty() && !name.is_empty() && !path.contains(|it: char| it == '@' || it.is_control());
        is_plain.then(|| Self {
            pool: pool.into(),
            namespace: namespace.into(),
            name: name.into(),
            ..Self::default()
        })
    }

    /// `None` unless the guest sees just what one image holds, and no other guest may write to that.
    pub(crate) fn of_disk(disk: Node) -> Option<Self> {
        let source = disk
            .children()
            .find(|it| it.has_tag_name("source") && it.attribute("protocol") == Some("rbd"))?;
        let is_special = |part: Node| {
            ["encryption", "slices", "snapshot", "shareable", "transient", "mirror"]
                .contains(&part.tag_name().name())
                || part.has_tag_name("backingStore") && part.has_attribute("type")
        };
        if disk.descendants().any(is_special)
            || attribute(disk, "driver", "type").is_some_and(|it| it != "raw")
        {
            return None;
        }
        let (image, auth) =
            (Self::at(source.attribute("name")?)?, disk.descendants().find(|it| it.has_tag_name("auth")));
        let monitor =
            |host: Node| Some((host.attribute("name")?.into(), host.attribute("port").unwrap_or("0").into()));
        Some(Self {
            namespace: source.attribute("namespace").map_or(image.namespace.clone(), Into::into),
            user: auth.and_then(|auth| auth.attribute("username")).map(Into::into),
            secret: auth.and_then(|auth| attribute(auth, "secret", "uuid")).map(Into::into),
            conf: attribute(source, "config", "file").map(Into::into),
            monitors: source.children().filter(|it| it.has_tag_name("host")).filter_map(monitor).collect(),
            ..image
        })
    }

    /// Another image of its pool.
    pub(super) fn sibling(&self, name: String) -> Self {
        Self { name, id: None, ..self.clone() }
    }

    /// As Ceph and libvirt write it.
    pub fn path(&self) -> String {
        let parts = [&self.pool, &self.namespace, &self.name].into_iter().filter(|part| !part.is_empty());
        Vec::from_iter(parts.map(String::as_str)).join("/")
    }

    /// For `rbd`. They name its pool too.
    pub(super) fn options(&self) -> Vec<String> {
        let monitor = |(host, port): &(String, String)| {
            let host = if host.contains(':') { format!("[{host}]") } else { host.clone() };
            if port == "0" { host } else { format!("{host}:{port}") }
        };
        let monitors = Vec::from_iter(self.monitors.iter().map(monitor)).join(",");
        let (user, conf) =
            (self.user.as_deref().unwrap_or_default(), self.conf.as_deref().unwrap_or_default());
        let all = [
            ("pool", &*self.pool),
            ("namespace", &self.namespace),
            ("id", user),
            ("conf", conf),
            ("mon-host", &monitors),
        ];
        all.iter()
            .filter(|(_, value)| !value.is_empty())
            .map(|(option, value)| format!("--{option}={value}"))
            .collect()
    }

    /// QEMU's node for one of its snapshots.
    pub(super) fn node(&self, snapshot: &str) -> Value {
        let servers =
            Vec::from_iter(self.monitors.iter().map(|(host, port)| json!({"host": host, "port": port})));
        let mut node = json!({
            "driver": "rbd", "pool": self.pool, "namespace": self.namespace, "image": self.name, "snapshot": snapshot,
            "user": self.user, "conf": self.conf, "server": servers, "read-only": true, "cache": {"direct": true},
        });
        node.as_object_mut()
            .expect("it is an object")
            .retain(|_, it| !it.is_null() && *it != "" && *it != json!([]));
        node
    }
}

impl FromStr for RbdImage {
    type Err = &'static str;

    /// QEMU writes it so too.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let mut parts = text.strip_prefix("rbd:")?.split(':');
            let mut image = Self::at(parts.next()?)?;
            for part in parts {
                match part.split_once('=')? {
                    ("id", user) => image.user = Some(user.into()),
                    ("conf", file) => image.conf = Some(std::path::absolute(file).ok()?.to_str()?.into()),
                    _ => return None,
                }
            }
            Some(image)
        };
        parse().ok_or("write rbd:POOL/IMAGE or rbd:POOL/NAMESPACE/IMAGE, and after it :id=USER and :conf=FILE if you need them")
    }
}

impl fmt::Display for RbdImage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the RBD image {:?}", self.path())
    }
}

#[test]
fn an_image_is_named_as_qemu_or_libvirt_names_it() {
    let options = |text: &str| text.parse::<RbdImage>().ok().map(|image| image.options().join(" "));
    assert_eq!(options("rbd:p/n/-i:id=u:conf=/c").unwrap(), "--pool=p --namespace=n --id=u --conf=/c");
    for bad in ["p/i", "rbd:i", "rbd:p/", "rbd:/i", "rbd:p/i@s", "rbd:a/b/c/d", "rbd:p/i:key=k", "rbd:p/i:id"]
    {
        assert_eq!(options(bad), None, "{bad}");
    }
    let of_disk = |more: &str| {
        let xml = format!(
            "<disk><source protocol='rbd' name='p/i'><host name='::1' port='9'/><host name='m'/></source>\
             <auth username='u'><secret uuid='s'/></auth><backingStore/>{more}</disk>"
        );
        RbdImage::of_disk(roxmltree::Document::parse(&xml).unwrap().root_element())
            .map(|it| it.options().join(" "))
    };
    assert_eq!(of_disk("").unwrap(), "--pool=p --id=u --mon-host=[::1]:9,m");
    assert_eq!(["<shareable/>", "<encryption/>", "<driver type='qcow2'/>"].map(of_disk), [None, None, None]);
}
