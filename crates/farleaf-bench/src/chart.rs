//! SVG line charts of throughput and latency. They need no installed font.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use crate::units::format_count;

const PANEL_SIZE: (u32, u32) = (800, 420);
/// A chart with many bands is wider, so that their labels stay apart.
const WIDTH_PER_BAND: u32 = 32;
/// A line with more points than this has no markers.
const MAX_MARKED_POINTS: usize = 60;
const FONT: (&str, u32) = ("sans-serif", 15);
/// A palette that stays distinct with every kind of color blindness (Okabe and Ito).
const COLORS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(0, 0, 0),
];

/// The (x, y) points of a line, by ascending x.
pub type Points = Vec<(f64, f64)>;
/// Lines by their label. An empty label has no entry in the legend.
pub type Lines = BTreeMap<String, Points>;

/// One set of axes and its lines.
pub enum Panel {
    /// Operations per second, on a linear axis.
    Throughput(Lines),
    /// p99 in milliseconds, on a logarithmic axis.
    Latency(Lines),
}

impl Panel {
    fn iterate_points(&self) -> impl Iterator<Item = &(f64, f64)> + Clone {
        let (Self::Throughput(lines) | Self::Latency(lines)) = self;
        lines.values().flatten()
    }

    pub(crate) fn has_data(&self) -> bool {
        self.iterate_points().any(|point| point.0 > 0.0)
    }
}

/// A shaded and labeled range of x, such as the time of a fault.
pub struct Band {
    /// The first and the last x.
    pub range: (f64, f64),
    /// The text along its left edge.
    pub label: String,
    /// Bands of the same group have the same color.
    pub group: usize,
}

/// Panels above each other, with a common x axis from 0.
pub struct Chart<'a> {
    /// The title of the x axis.
    pub x_title: &'a str,
    /// The panels, from the top.
    pub panels: Vec<Panel>,
    /// The bands of every panel.
    pub bands: Vec<Band>,
}

impl Chart<'_> {
    /// Draws the chart, and only then creates the file at `path`.
    pub fn write_svg(&self, path: &Path) -> Result<()> {
        let mut svg = String::new();
        let width = PANEL_SIZE.0.max(WIDTH_PER_BAND * self.bands.len() as u32);
        let size = (width, PANEL_SIZE.1 * self.panels.len() as u32);
        self.draw_panels(SVGBackend::with_string(&mut svg, size).into_drawing_area())?;
        std::fs::write(path, svg).with_context(|| format!("cannot write {}", path.display()))
    }

    fn draw_panels(&self, root: DrawingArea<SVGBackend<'_>, Shift>) -> Result<()> {
        root.fill(&WHITE)?;
        for (area, panel) in root.split_evenly((self.panels.len(), 1)).iter().zip(&self.panels) {
            let values = panel.iterate_points().map(|point| point.1);
            match panel {
                Panel::Throughput(lines) => {
                    let range = 0.0..values.fold(1.0, f64::max) * 1.1;
                    self.draw_lines(area, lines, "Operations per second", range)?;
                }
                Panel::Latency(lines) => {
                    let mut lines = lines.clone();
                    lines.values_mut().for_each(|points| points.retain(|point| point.1 > 0.0));
                    let min = values.clone().filter(|value| *value > 0.0).fold(1.0, f64::min);
                    let range = min / 2.0..values.fold(10.0, f64::max) * 1.5;
                    self.draw_lines(area, &lines, "p99 (ms)", range.log_scale())?;
                }
            }
        }
        Ok(root.present()?)
    }

    fn draw_lines<Y>(
        &self,
        area: &DrawingArea<SVGBackend<'_>, Shift>,
        lines: &Lines,
        y_title: &str,
        y_axis: Y,
    ) -> Result<()>
    where
        Y: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
    {
        let all_points = self.panels.iter().flat_map(Panel::iterate_points);
        let max_x = all_points.map(|point| point.0).fold(1.0, f64::max);
        let mut builder = ChartBuilder::on(area);
        builder.margin(16).x_label_area_size(44).y_label_area_size(72);
        let mut chart = builder.build_cartesian_2d(0.0..max_x * 1.03, y_axis)?;
        let mut mesh = chart.configure_mesh();
        mesh.x_desc(self.x_title).y_desc(y_title).label_style(FONT).max_light_lines(0);
        mesh.x_label_formatter(&format_tick).y_label_formatter(&format_tick).draw()?;

        let (plot, bottom, top) =
            (chart.plotting_area(), chart.y_range().start, chart.y_range().end);
        for Band { range: (start, end), label, group } in &self.bands {
            let color = COLORS[(lines.len() + group) % COLORS.len()];
            plot.draw(&Rectangle::new([(*start, bottom), (*end, top)], color.mix(0.15).filled()))?;
            plot.draw(&PathElement::new([(*start, bottom), (*start, top)], color))?;
            let font = FONT.into_font().transform(FontTransform::Rotate90).color(&color);
            plot.draw(
                &(EmptyElement::at((*start, top)) + Text::new(label.clone(), (15, 4), font)),
            )?;
        }
        for ((label, points), color) in lines.iter().zip(COLORS.into_iter().cycle()) {
            let has_markers = points.len() <= MAX_MARKED_POINTS;
            let style = color.filled().stroke_width(if has_markers { 2 } else { 1 });
            let line = LineSeries::new(points.iter().copied(), style);
            let series = chart.draw_series(line.point_size(if has_markers { 3 } else { 0 }))?;
            if !label.is_empty() {
                series
                    .label(label)
                    .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
            }
        }
        if lines.keys().any(|label| !label.is_empty()) {
            let mut legend = chart.configure_series_labels();
            legend.position(SeriesLabelPosition::LowerRight).label_font(FONT);
            legend.background_style(WHITE.mix(0.8)).draw()?;
        }
        Ok(())
    }
}

fn format_tick(value: &f64) -> String {
    if *value >= 1000.0 { format_count(*value) } else { format!("{}", (value * 1e3).round() / 1e3) }
}
