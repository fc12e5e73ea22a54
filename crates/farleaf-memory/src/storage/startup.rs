//! What a start does with the files that it finds. A crash at any point leaves them usable.

use std::io;
use std::sync::Arc;

use super::error::ImageError;
use super::image::{Image, ImagePlan};
use super::image_v2;
use super::trailer::{IMAGE_VERSION, read_trailer};
use super::volume::Volume;
use crate::memory::Memory;

/// The name of the image in `DIRECTORY/PORT`.
pub const IMAGE_FILE_NAME: &str = "image";
/// The name of the first image that could not be loaded. Later ones get a number after it.
pub const DAMAGED_FILE_NAME: &str = "image.damaged";
/// The name of a new image until it is complete. It is never loaded.
const PARTIAL_FILE_NAME: &str = "image.partial";
/// It has an empty file for each start from which a server has resumed here. Unlike one list, these
/// stay if a backup of the directory is copied over it.
const RESUMED_DIRECTORY_NAME: &str = "resumed";

/// Returns a server with the contents of the image in `volume`, or an empty one if that is missing or
/// damaged. Its start is durable.
pub(crate) fn open_image(
    volume: &dyn Volume,
    plan: ImagePlan,
    create_memory: impl Fn() -> io::Result<Arc<Memory>>,
) -> Result<(Arc<Memory>, Image), ImageError> {
    // The previous process may have ended between a rename and its sync.
    volume.sync_names()?;
    if volume.has_file(IMAGE_FILE_NAME)? {
        let memory = create_memory()?;
        match resume_from_image(volume, plan, &memory) {
            Err(error @ ImageError::Damaged(_)) => {
                let new_name = rename_damaged_image(volume)?;
                tracing::warn!(%error, new_name, "starting empty");
            }
            result => return Ok((memory, result?)),
        }
    }
    let memory = create_memory()?;
    let image = replace_image(volume, plan, &memory)?;
    Ok((memory, image))
}

fn resume_from_image(
    volume: &dyn Volume,
    plan: ImagePlan,
    memory: &Memory,
) -> Result<Image, ImageError> {
    let device = volume.open_file(IMAGE_FILE_NAME)?;
    let image = match read_trailer(&*device)? {
        Some((image_v2::VERSION, manifest)) => {
            image_v2::load_image(&*device, &manifest, memory)?;
            None
        }
        Some((IMAGE_VERSION, _)) | None => Some(Image::load(device, memory)?),
        Some((version, _)) => return Err(ImageError::OtherVersion { version }),
    };
    let previous_start = memory.get_previous_start();
    let previous_start = previous_start.map(|it| format!("{RESUMED_DIRECTORY_NAME}/{:016x}", it.0));
    if let Some(name) = &previous_start
        && volume.has_file(name)?
    {
        return Err(ImageError::OldCopy);
    }
    let image = match image {
        Some(mut image) => image.record_start(memory).map(|()| image)?,
        None => replace_image(volume, plan, memory)?,
    };
    // This must follow the durable start, or a crash would make the image look like an old copy. A failure
    // only leaves the detection to the pool.
    if let Some(Err(error)) = previous_start.map(|name| volume.create_marker(&name)) {
        tracing::warn!(%error, "cannot record the start");
    }
    Ok(image)
}

/// Replaces the image atomically by one with the contents of `memory`.
fn replace_image(volume: &dyn Volume, plan: ImagePlan, memory: &Memory) -> io::Result<Image> {
    let image = Image::create(volume.create_file(PARTIAL_FILE_NAME)?, plan, memory)
        // Other servers may share the disk.
        .inspect_err(|_| _ = volume.remove_file(PARTIAL_FILE_NAME))?;
    volume.rename_file(PARTIAL_FILE_NAME, IMAGE_FILE_NAME)?;
    volume.sync_names()?;
    Ok(image)
}

/// Returns its new name. It may be the last copy, and be intact after an unfinished copy or a failed read.
fn rename_damaged_image(volume: &dyn Volume) -> io::Result<String> {
    let (mut name, mut number) = (DAMAGED_FILE_NAME.to_owned(), 1);
    while volume.has_file(&name)? {
        number += 1;
        name = format!("{DAMAGED_FILE_NAME}.{number}");
    }
    volume.rename_file(IMAGE_FILE_NAME, &name)?;
    volume.sync_names()?;
    Ok(name)
}
