//! Tests of the storage on a simulated disk.

mod damage;
mod disk;
mod power_loss;
mod server;
mod threads;
