//! `#[derive(Numbered)]`, which `cairn_core::numbered` exports and explains.
//!
//! It writes no encoder of its own. It declares the struct once for each form, with serde's `remote` attribute, and
//! chooses among them.

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::{Attribute, Error, Field, Ident, ItemStruct, LitInt, Result, parse_macro_input};

/// Postbag writes the numbers up to this one in a single byte.
const LAST_NUMBER: u8 = 59;

#[proc_macro_derive(Numbered, attributes(n, serde))]
pub fn numbered(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    expand(&parse_macro_input!(input)).unwrap_or_else(Error::into_compile_error).into()
}

#[derive(Clone, Copy)]
enum Place {
    /// It has `#[serde(skip)]`.
    Unstored,
    /// It has no `#[n]`, and its position is its number.
    Original(u8),
    Added(u8),
}

fn expand(item: &ItemStruct) -> Result<TokenStream> {
    let (name, places) = (&item.ident, places(item)?);
    let declare = |form: &str, attribute: &dyn Fn(Place) -> TokenStream| {
        let (form, remote, outer) = (format_ident!("{form}Form"), name.to_string(), for_serde(&item.attrs));
        let fields = item.fields.iter().zip(&places).map(|(Field { attrs, ident, ty, .. }, &place)| {
            let (own, added) = (for_serde(attrs), attribute(place));
            quote!(#own #added #ident: #ty)
        });
        quote! {
            #[derive(::serde::Serialize, ::serde::Deserialize)]
            #[serde(remote = #remote)]
            #outer
            struct #form { #(#fields),* }
        }
    };
    let whole = declare("Whole", &|place| match place {
        Place::Added(_) => quote!(#[serde(default)]),
        _ => quote!(),
    });
    let numbered = declare("Numbered", &|place| match place {
        Place::Unstored => quote!(),
        Place::Original(number) => {
            let id = format!("_{number}");
            quote!(#[serde(rename = #id)])
        }
        Place::Added(number) => {
            let id = format!("_{number}");
            quote!(#[serde(rename = #id, default, skip_serializing_if = "::cairn_core::numbered::is_default")])
        }
    });
    let is_added = |(_, place): &(&Field, &Place)| matches!(place, Place::Added(_));
    let added: Vec<&Ident> =
        item.fields.iter().zip(&places).filter(is_added).flat_map(|(field, _)| &field.ident).collect();
    // Without added fields, the original form is the whole one.
    let (original, write_original, read_original) = match added.is_empty() {
        true => Default::default(),
        false => (
            declare("Original", &|place| match place {
                Place::Added(_) => quote!(#[serde(skip)]),
                _ => quote!(),
            }),
            quote!(::cairn_core::numbered::Form::Original { .. } => {
                #(::cairn_core::numbered::leave_out(&self.#added);)*
                OriginalForm::serialize(self, serializer)
            }),
            quote!(::cairn_core::numbered::Form::Original { .. } => OriginalForm::deserialize(deserializer),),
        ),
    };
    Ok(quote! {
        const _: () = {
            #whole #numbered #original

            impl ::serde::Serialize for #name {
                fn serialize<S: ::serde::Serializer>(&self, serializer: S) -> ::core::result::Result<S::Ok, S::Error> {
                    match ::cairn_core::numbered::form() {
                        #write_original
                        ::cairn_core::numbered::Form::Numbered => NumberedForm::serialize(self, serializer),
                        _ => WholeForm::serialize(self, serializer),
                    }
                }
            }

            impl<'de> ::serde::Deserialize<'de> for #name {
                fn deserialize<D: ::serde::Deserializer<'de>>(deserializer: D) -> ::core::result::Result<Self, D::Error> {
                    match ::cairn_core::numbered::form() {
                        #read_original
                        ::cairn_core::numbered::Form::Numbered => NumberedForm::deserialize(deserializer),
                        _ => WholeForm::deserialize(deserializer),
                    }
                }
            }
        };
    })
}

/// Numbers must rise, because the wire goes by position and lets a struct grow only at its end.
fn places(item: &ItemStruct) -> Result<Vec<Place>> {
    let (mut places, mut last, mut has_added) = (Vec::new(), 0, false);
    for field in &item.fields {
        let refusal = |why: String| Err(Error::new_spanned(field, why));
        let is_skip = |attr: &Attribute| attr.parse_args::<Ident>().is_ok_and(|word| word == "skip");
        if let Some(attr) = field.attrs.iter().find(|attr| attr.path().is_ident("n")) {
            let number = attr.parse_args::<LitInt>()?.base10_parse()?;
            if number <= last || number > LAST_NUMBER {
                return refusal(format!(
                    "this field's number must lie between {} and {LAST_NUMBER}",
                    last + 1
                ));
            }
            (last, has_added) = (number, true);
            places.push(Place::Added(number));
        } else if field.attrs.iter().any(is_skip) {
            places.push(Place::Unstored);
        } else if has_added {
            return refusal(format!(
                "a field after a numbered one needs a number too: add #[n({})]",
                last + 1
            ));
        } else {
            last += 1;
            places.push(Place::Original(last));
        }
    }
    Ok(places)
}

fn for_serde(attrs: &[Attribute]) -> TokenStream {
    let attrs = attrs.iter().filter(|attr| attr.path().is_ident("serde"));
    quote!(#(#attrs)*)
}
